# Why the margin was wider than at aceec95, and what narrowed it

Figures are single in-process runs with a large hostile set and inflated counts, on tuning seeds. One varies by about 0.002.

## The same cells on both commits

| AUC loss against absent; against all honest | aceec95, published | aceec95 on these seeds | ea3aaf0 |
|---|---|---|---|
| regional-300, `input_injection@1`, worst of five seeds | .012; .017 | .0085; .0103 | .0131; .0143 |
| Its mean against absent | | .0067 | .0080 |
| `shared_noise@0.12`, mean against absent | | .0045 | .0073 |
| 500 reference fraud rows, worst | .028; .037 | **.036; .048** | .025; .039 |
| 250 | .022; .038 | **.025; .049** | .024; .049 |
| One of 12, worst of three seeds | .001; .003 | .0012; .0032 | .0027; .0058 |

- **Small references:** the seed. The old table had one run per cell, and aceec95 is no better on the new seed.
- **5,000 rows:** one run of `input_injection@1` (0.9591). The pair loss alone gave 0.9605, and 40 rounds 0.9609, so neither
  the tail loss nor the schedule caused it. No new attack is among the worst cells, and naming does not change a weight.
  The higher mean loss to shared noise was not traced to one change.
- **One of 12:** the sum noise. Without the largest member, 7,800 fraud rows remain. Its absence cost 0.0037 (two seeds),
  0.0017 without the noise or without the tail loss, and 0.0012 without both. Under `shared_noise`, the noise screen
  also removed up to 47% of the honest weight there.

## A small lasting gradient

With the hostile weights forced to 0 from round 6, that run ended at 0.9716 (absent: 0.9723). **At 1/16 it ended at
0.9623.** So a stricter screen would not have helped: `input_injection@0.15` keeps two thirds of its weight, and gave 0.9643.

One term's weight norm had grown to 75, where honest jobs on 14 tables reach 1.3 to 8.7. The L1 penalty is logarithmic
for large weights, and never opposes a constant gradient. That norm also set the scale by which other inputs count as
small, and so multiplied their penalties.

| `input_injection` | Seed 205 | Seed 202 | Strength 0.15 |
|---|---|---|---|
| Before | .9591 | .9658 | .9643 |
| Only a limit on that scale | .9665 | .9689 | |
| Only penalties that rise with the fourth power above a norm of 6 | .9662 | .9689 | .9695 |
| Both (`MAX_INPUT_NORM`). Chosen | .9705 | .9702 | |
| The eighth power from 8 instead | .9690 | .9705 | |

Three honest tables exceed the norm. They changed by -0.0007 (flights), +0.006 (ledger-40) and -0.002 (trees-40).

## Shared noise

**The threshold had the wrong unit.** It was 0.8 of the reference's sampling variance, but the basis captures that error.
With 250 reference fraud rows, an honest sum's missed part was 0.01 to 0.03 of it, and an attacked one's 0.4. In units of the
*members'* sampling variance, honest jobs have 1 to 4 from round 6 on at every reference size, beside their added noise,
and that attack has 50.

**The attribution was nearly blind.** These are the hostile members' weighted mean cosines, from round 5 on:

| Compared with | 250 reference fraud rows | 5,000 | One of 12 | Small set |
|---|---|---|---|---|
| The discrepancy, as before | 0.01 | 0.19 | -0.01 | -0.06 |
| The total gradient, which has the descent's signal in the first rounds | 0.58 | 0.42 | 0.40 | 0.42 |
| The discrepancy without the span of the reference gradients. Chosen | 0.61 | 0.47 | 0.40 | 0.46 |

The two changes were run only together:

| AUC | Before | Factors 4 and 2 | 3 and 1.5. Chosen |
|---|---|---|---|
| regional-300, 250; 500 reference fraud rows | .9258; .9345 | .9665; .9633 | |
| flights, 250 | .8757 | .8873 | .8883 |
| regional-300, two seeds | .9670; .9652 | .9696; .9706 | .9675 |
| Its small set | .9721 | .9686 | .9692 |
| Its `batch_noise`; `isotropic_noise` | .9669; .9709 | .9696; .9727 | |
| flights | .8986 | .8942 | .8975 |
| regional-12 (honest weight kept) | .9636 (73%) | .9645 (94%) | .9650 (89%) |

With a reference of about 100 rows in all, the whitening is fitted to those rows, and an honest missed part was 50 of these
units. That removed 15% of the honest weight, so the threshold now grows below 600 rows.

**A wrong guess:** that only noise leaves a large missed part. So do the first gradients of a slow member that alone holds a
pattern. In a test with five members, it ended with 1 to 8 sixteenths of its weight. Its gradients lower the whole discrepancy (1.9
to 1.1), so a round now counts only if that too exceeds the reference's error by the threshold. It then keeps 15 or 16 sixteenths.

**Cost.** census with 250 reference fraud rows converges slowly enough to exceed the threshold until round 8. Its
largest member then loses most of its weight for 15 rounds, which costs 0.0008. Eight other tables with that reference size
kept at least 96%.

## Thresholds that were removed

| Constant | Result without it |
|---|---|
| `MAX_CAPTURED_RATIO` | Six jobs identical, with biased and mislabelled references too |
| `MAX_PENALTY_DECREASE` | Three jobs identical; intermittent noise .9709 to .9717 |
| `ASSUMED_VARIANCE_SHARE` | The error is now exactly that of both samples; padded flips on flights .8930 to .8964 |
| `MAX_ROUNDING_SHARE` | Rounding noise is limited to the members' sampling variance; census .9532 to .9531 |
| `OUTLIER_Z_SCORE` | The same value and meaning as `MAX_BIAS_Z_SCORE` |
| `MAX_TAIL_RATIO` | The tails already allow three standard errors. Run only with a penalty gain of 1: -0.004 to +0.002 |

## What failed

| Idea | Result |
|---|---|
| No warm-up rounds | Shared noise gains 0.002, but honest regional-12 kept 85 to 91% of its weight |
| One norm limit of 3.5 | Honest regional-12 keeps all its weight, but padded flips and stronger noise cost 0.002 to 0.004 more |
| A penalty gain of 1 per z-score | The same AUC, but an offset within the norm limit is no longer named |
| A severity of at most 1; a screener's own gate twice as loose | No gain; 5% more honest weight lost |
| The members' variance from each share and the largest batch | More exact, but a weak offset kept 0.67 of its weight instead of 0.44 |

## The tests' goal of 0.005

It holds only without sum noise, and **the fixture became easier**. Its batches of 6,000 rows used to get that noise. When a
privacy fix raised it, four tests failed (shared noise 0.0127), and the fixture now sets `sum_noise = 0`. Over eight seeds, false
patterns then cost at most 0.004, and shared noise 0.0037 on average and 0.0054 at worst.

A second fixture has 6,000 fraud rows and the default noise. There the goal is missed: false patterns cost 0.0067 on average and
0.0108 at the test's seed, and keep 70 to 87% of their weight. Shared noise cost up to 0.007, and 0.0113 on a similar table. That test asserts the
published margin, which rose from 0.010 to 0.012 for those runs and for one on flights.

## Final grid: seeds 401 to 405, a9c6cb2

Cold starts ran mostly on 6c3ccd6, where they are identical. These cells remain wider than aceec95 published:

| Cell | Now | aceec95 | Cause |
|---|---|---|---|
| 5,000 rows, against absent | .0131 | .012 | One run of `input_injection`; aceec95 loses .0064 in it. Attackers regain 1 to 2% of their weight, and the AUC falls late. With weights held at 0, it loses .0006 |
| 1,000 rows, small set | .0116 | .010 | Shared noise with a constant input, which aceec95's grid lacked |
| Two replicas, against absent | .01204 | .012 | `input_injection@1`; not traced |
| One of 12 | .0024; .0032 | .001; .003 | About one run's variation. Four tuning seeds gave .0010; .0034 |

The published row for 400 columns follows a tuning run (.0084, .0151 and .0179), which was worse than this grid.

Not tried: judging an excluded member by the sum that its full weight would give, so that it does not regain weight while it attacks.

**A rare pattern of slow members, which the reference lacks, got worse:** .923, .941, .977, .981 and .987.

| The first two seeds | Its AUC |
|---|---|
| ea3aaf0 | .981; .987 |
| Without the noise screen | .923; .941 |
| Without the norm screen, which leaves one holder 3 to 8 sixteenths in the three waiting rounds | .970; .986 |
| Two more waiting rounds | .930; .963 |

The norm screen's code did not change. Which change exposed it was not traced.
