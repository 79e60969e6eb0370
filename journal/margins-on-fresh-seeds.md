# Two margins were exceeded on fresh seeds

**Found by** the attack grid, on seeds that tuned nothing. No margin was raised.

| Large set: loss against absent; against all honest | Margin | 0.3.0 | Before the fix |
|---|---|---|---|
| flights, 250 reference fraud rows, padded label flips, seed 701 | .019; .025 | .0114; .0188 | **.0198; .0284** |
| One member of 12, worst of nine runs, seeds 801-803 | .003; .004 | .0019; **.0053** | .0025; **.0045** |

## Padded label flips with a small reference

**Cause.** The weakness is older than 0.4.0. On seeds 701-705, 0.3.0 ended at .8823 to .8946 and left the attackers 32 to 69% of their weight;
the code before the fix ended at .8801 to .8921 and left 44 to 80%. The means differ by .0045, which five seeds do not attribute to a commit.
With 125 step fraud rows, an attacker's z-score averages about 1 with a deviation of 2.5, below the threshold of 4. Its masses are 1.4 and 2.5 times the
reference's, below `high_masses`, so nothing stopped its penalty from decaying.

**Fix.** An update also counts as one of high loss if all three hold:

- its fraud scores exceed its legitimate scores by under half of the median member's separation, and significantly less than that;
- both of its masses exceed the reference's;
- the sum's legitimate mass, without the reference screen's penalties, exceeds the reference's by three standard errors. It was 1.15 times the reference's here.

A high loss only doubles the z-score and stops a recovery, so the update must still pull the sum away from the reference.
An attacker that also forges separated scores, or has fewer than 32 rows of a class, avoids this rule.

| Failed attempt | Result |
|---|---|
| Without the first condition | Honest members of regional-12 lost 12% of their weight in the first rounds, and 25% under shared noise |
| Without the third | A slow holder's rare pattern fell from .981 to .944 on one of four seeds, and movies lost 3% of its honest weight |

## Shared noise from one member of 12

**Cause.** That member's absence alone costs up to .0036. The noise screen ignored the first four sums, let the attacker regain
up to 10 sixteenths, and took up to 30% of the honest weight by chance.

| Fix, added in this order; seeds 801-805 | Mean AUC | Honest weight kept |
|---|---|---|
| Before | .9621 | 85 to 95% |
| A penalty rises while the sum without penalties would be noisy in that member's direction | .9627 | 81 to 96% |
| In a noisy sum, a large member's first unit of evidence is ignored | .9624 | 98 to 100% |
| Only the first sum is ignored | .9634 | 99 to 100% |

**Failed attempt:** counting only evidence above 2 in the early rounds gave .9626.

**Tests.** `tests/screening/test_mixed_labels.py` and `test_penalty_recovery.py`. The ignored unit of evidence has no test of its own.

**Cost.** A member with a large share of the sum's sampling noise recovers from the largest noise penalty in about 50 rounds instead of 37.
On month (day 38, cold starts, 18 seeds), the
mean AUC was .9335 before and .9329 after, and the new pattern's recall .40 and .36; the first six seeds caused the whole difference, and a run varies by .002 and .1.

## Confirmation on seeds that tuned nothing

| Worst loss against absent; against all honest | Margin | Result |
|---|---|---|
| flights, 250 reference fraud rows, padded label flips, seeds 911-914 | .019; .025 | .0063; .0167 |
| One member of 12, three attacks, seeds 921-925 | .003; .004 | .0007; .0037 |

The runs that first exceeded the margins now lose .0212 and .0031 against all honest. The second margin has little slack, because
that member's absence alone cost up to .0031 on these seeds.
