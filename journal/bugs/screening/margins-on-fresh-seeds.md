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

## Shared noise exceeded two margins again

**Found by** the attack grid at 6ef4156, on seeds from 22860: 107 jobs, of which none named an honest member. Its raw results are lost.

| Worst loss | Margin | Result |
|---|---|---|
| wide-1000, small set against all honest; one run of `shared_noise@0.12+count_inflation` | .009 | **.0111** |
| regional-12, large set against absent; 15 runs | .003 | **.00415** |
| 5,000 reference fraud rows, large set against absent; against all honest | .014; .017 | .0076; .0133 |
| 250 or 500, against all honest | .025 | .0174 |
| Seeds 1301-1305, against all honest: 250 or 500; regional-12 | .025; .004 | .0198; .00397 |

Both repeat on seed 22860.

| Loss to shared noise | 0.3.0 | Before | After |
|---|---|---|---|
| wide-1000, seeds 22860; 22861 | .0113; .0075 | .0111; .0116 | .0065; .0037 |
| regional-12 against absent, seeds 22860; 22861 | .0009; .0018 | .0041; .0029 | .0007; .0000 |

Neither is chance. With the hostile weights forced to 0 from round 3, the losses were .0004 and at most .0001 (five seeds). Honest runs span .003 on regional-12 and
.007 on wide-1000, but each seed has its own report rows, and a loss is a paired difference.

**Cause on wide-1000,** also in 0.3.0. A member's evidence falls with the square of its weight, and a penalty decays by 1 per round. So 50 small
colluders settled at 0.6 of their weight, and the sum stayed at twice the noise screen's threshold.

**Cause on regional-12.** The attacker settled at 0.2, and even 1/16 cost up to .003. Without that member, the legitimate sum has under 32,000 rows, and is
clipped and noisy. This table overfits less that way: the absent job has .9664, against .9655 for all honest and .9638 in 0.3.0. Any weight keeps the sum above that limit.

**Fix.** The noise screen tests the sum without its own penalties, and its largest penalty rounds a weight to 0.

| Mean AUC under attack; tuning seeds | regional-12, 22860-22864 | wide-1000, 22860-22861 |
|---|---|---|
| Before | .9642 | .9238 |
| Failed: a penalty falls by at most 1 per round | .9637 | |
| Failed: that, and an outlying norm raises it | .9639 | |
| Failed: a persistent offset adds 6 instead of 1 | .9643 | |
| The test of the restored sum | .9650 | .9294 |
| That, and a largest penalty of 43; 48. The code has 44 | .9665; .9664 | Not run; .9299 |

**That build harmed honest jobs with a small reference.** All of `full`, with more seeds and batches of 24,000, ran on it: 290 jobs on seeds 23101-23105.

| Worst loss (runs) | Small set | Large set, against absent | Against all honest |
|---|---|---|---|
| regional-300, also with a constant input | .0036 (28) | .0082 (32) | .0099 |
| The same with batches of 24,000 | .0041 (6) | .0055 (6) | .0068 |
| flights, also with a constant input | .0081 (27) | .0082 (27) | .0113 |
| regional-noisy | .0055 (6) | .0081 (9) | .0072 |
| wide-1000 | .0044 (5) | .0039 (6) | .0082 |
| regional-12 | | .0007 (15) | .0003 |
| Two replicas; warm starts | | .0086; .0041 (6 each) | .0124; .0050 |
| 250; 500 reference fraud rows | | .0092; .0090 (12 each) | **.0334; .0286** |

The bold runs are regional-300's seed 23102, where three jobs also named honest members (one before the change). Its honest job with 250 rows fell from .9740 to .9659, because
the restored sum had the lasting offsets of honest members whose rows the reference lacks. So the test restores only a share of the weights if the noise
threshold is below half of the reference's error. That job then has .9733, and the bold runs lose .0261 and .0211. [results.md](../../decisions/earlier-results.md#release-040-on-fresh-seeds) has a later build, on seeds that tuned nothing.

On seed 23203 with 250 rows, the honest job still fell from .9736 to .9669. The largest penalty alone causes that, by excluding honest members.
So that penalty now rises from 38 to 44 with the restored share, and the job has .9727. On seeds 23301-23304, which tuned nothing, such honest jobs have a mean of .9721 before
all changes and after them, and differ by -.0022 to +.0013. Seed 23102's attack costs .0252. The grid was not repeated.

**Tests.** `tests/screening/test_penalty_recovery.py`.

**Cost,** measured on the first build. Recovery from the largest penalty takes 44 rounds instead of 38. In the synthetic test, honest members lose up to 7% of their weight during an attack.
Of 30 honest jobs on ten public tables, 29 kept their AUC, and one lost .0004. On month (day 38, seeds 701-712), the next day's AUC is .9324 before and .9322 after, and the new pattern's
recall .32 in both. Slow holders' rare patterns on regional-300 are unchanged on seeds 401-405.

**Open.** Seed 23102 exceeds the margin of .025 with 250 reference fraud rows, as it did before (.0269). Those members' absence costs .0234, and a screen cannot supply the rows that a member withholds.
`tests/known_issues/test_hostile_members.py` has a table on which the loss is .07. A reference penalty [no longer hides a member's noise](reference-penalty-hid-noise.md).
