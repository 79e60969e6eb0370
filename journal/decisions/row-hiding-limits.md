# One noise rule for every size, and the leaks beside it

It changes the rule of [row-clipping.md](row-clipping.md), and uses its terms. `m` is the noise multiplier, `d` the
metric's damping, and `c` the norm limit over the class's mean coefficient. Each count is one fit to 540 sums of 30 seeds.
The variants are in `experiments/row_hiding_variants.patch`, which applies to ea3aaf0.

## The problem

At ea3aaf0, the fit recovered 17 of 4,000 fraud rows in 5,000 steps, and 1 of 1,000 in 15,000. The limit is 0.2%.

I measured each row's squared signal to noise in one sum: of its mean gradient, and of the change of that mean when its
continuous inputs move by the recovery limit of 0.25. These are 99th percentiles.

| Fraud rows | 1,000 | 4,000 | 12,000 |
|---|---|---|---|
| The gradient | 12.7 | 12.8 | 16.5 |
| Its change | 2.2 | 3.0 | 4.1 |
| Rows fitted within 0.5; within 0.3 | 2.3%; 0.2% | 2.0%; 0.7% | Not run |

**Both sizes were at the threshold.** The ten best-fitted rows were at or near the
norm limit in every job, and such a row's signal to noise is `1 / m` whatever the row count and the limit. But the limit grew with the
row count, so fewer rows were at it, and they stood out from the others. I first guessed that only `m` matters; `c` = 2 below disproves
that. With 1,000 rows, the stronger input noise blurred the gradient just
enough: at fixed weights, deviations of 0, 0.09, 0.18 and 0.32 give changes of 3.2, 3.0, 2.5 and 1.7. With many more
rows, the other rows hide it. Norms from 16 random products added another 14% to each square.

| Rule | 1,000 rows (lowest error) | 4,000 | 12,000 |
|---|---|---|---|
| ea3aaf0: m = 0.3, d = 2.5, c = 1.6 to 3 | 1 (0.23)* | 17 (0.17), 5,000 steps | |
| m = 0.45, c = 1.6 | | 1 (0.19)*, 5,000 steps | |
| Exact norms, both classes, m = 0.4, c = 1 | 0 (0.54)* | 0 (0.28)* | |
| **The same with m = 0.36, d = 1. Chosen** | 0 (0.39) | 3 (0.22) | 0 (0.42), 10,000 steps |

\* With bfloat16 products. **That made the fit weaker:** it gave 9 rows where float32 gave 17, with equal counts within
0.3. The benchmark now uses bfloat16 only for the clipping limits. Without clipping, its compiled gradient equals the earlier one to 2e-5.

I rejected an `m` that follows the input noise: it would differ by 15% between 1,000 and 4,000 rows, for another constant.

## Half of the AUC cost was bias

Means of six tuning seeds with 1,000 member and 1,000 reference fraud rows. The standard error is 0.001.

| Change from ea3aaf0 | AUC |
|---|---|
| `sum_noise = 0` | .9148 |
| None | .9097 |
| Clipping without noise; only in descent; only in refinement | .9122; .9130; .9139 |
| Twice the reference's weight; a quarter of the uncovered curvature; three times the damping | .9068; .9084; .9084 |
| Longer averaging; 58 instead of 38 rounds; 1.4 times the L1 penalty | .9096; .9109; .9111 |
| `regularization` of 0.7; 1.3 | .8981; .9053 |
| No `loss_scale`; also exact norms; also each noisy copy clipped | .9107; .9102; .9117 |
| Exact norms, and each legitimate row gets the factor that clipping would give it as a fraud row | .9145 |
| **The same with a typical row's factor at each score** | .9140 |

Clipping only fraud rows lowers the optimal score wherever it is already low. If both classes get one factor, the optimum
stays. Per row, that needs the norms of 64,000 legitimate rows. Per score it is a change of their table, and costs nothing.

| With that table | AUC |
|---|---|
| d = 2.5, m = 0.4, and c = 0.6; 1; 1.7 | .9104; .9102; .9096 |
| c = 1 and m = 0.5 | .9058 |
| c = 1, d = 1, and m = 0.4; **0.36** | .9123; **.9136** |
| c = 1.3, d = 2.5, m = 0.36 | .9111 |
| The same unscreened; with 1.4 times the L1 penalty; with twice the gain and 50 rounds | .9110; .9086; .9126 |
| With d = 0.4 only for the inputs; only for the deltas | .9113; .9126 |
| With a Wiener filter on the opened sum | .9092 |
| With m = 0.2 and c = 2.5 in refinement. Rejected: the fit uses few of those rounds, so it could not check this | .9128 |

So `c` and `d` are both 1, and three constants are gone. With 4,000 rows, the AUC rose from .9218 to .9254, against .9255 without hiding.

| Table, five seeds | Before | After | Also with clamped legitimate scores |
|---|---|---|---|
| birds | .8748 | .8717 | .8709 |
| diamonds | .9849 | .9844 | .9842 |
| searches | .7201 | .7197 | .7195 |
| movies | .9741 | .9745 | .9751 |
| voters | .8802 | .8808 | .8817 |
| A synthetic table with 4,839 fraud rows | .9708 | .9692 | .9691 |
| flights; mixed-12, three seeds | .9035; .9333 | .9048; .9325 | |

On these tables the gain only pays for the higher `m`, and birds, with 684 fraud rows and 402 inputs, loses 0.004.

**`c` = 1 has a cost with lookup inputs.** On that synthetic table, a `cards` day, a later optimizer gave .9726 without hiding, .9707 with
clipping alone, .9699 by default, and .9720 with `c` = 2. With 1,000 rows, `c` = 2 gave .9125 against .9120. **But it gave 77 of 4,000 rows,** so
`c` stays 1.

## Sampled sums

The screening tests use batches of 6,000 of 30,000 rows, and there the higher `m` doubled the mean loss to `shared_noise`, from 0.004
to 0.008. A row that is in the share `r` of the sums gives the same total information under `r` times the variance, so I
committed that rule (fd149f5) before its fit had ended. **It was wrong.** These fits have batches of 1,000 of 4,000 rows:

| Batches | Noise deviation | Recovered (lowest error) |
|---|---|---|
| Consecutive windows, which the fit knows | 0.5; 0.7; 1 times the full one | **283**; 111; 14 |
| Secret samples, 5,000 steps | Full, with d = 1; **d = r** | 0 (0.70); 0 (0.56) |

A quarter of the information gave more rows than whole sums of 4,000 do. So the fit is limited by the other rows of each sum as much
as by the noise, and known windows remove most of them. No fit tried to infer the secret batches.

The full noise makes the honest AUC of those tests vary by about their limits, and attacks cost up to 0.015. They now run with
`sum_noise = 0`, which is what a default job on their 30,000 fraud rows gets. Jobs with such small batches can exceed the margin.

## A round with fewer rows than expected

Six ceilings of 10,000 over 9,000 real fraud rows gave the first round of every job no noise. The leader now leaves a class's
sum closed if it has under half of the expected rows, which costs one round. That was every job's first round, a sixth of a
warm start, until the first round also used the previous job's row counts. Two options were not built. Noise in
every first round would add 50 KB to the start of the largest jobs. Noise that the leader and the helper each add afterwards
needs clipped rows, and so the same bytes.

## Legitimate scores

The fit to members' highest scores had never been tried on this class. With 100 members and 48,000 legitimate rows, it recovered
**4 rows**, at errors down to 0.09. **Noise alone did not help: 7 rows.** A member's highest legitimate score belongs to an outlier.
These fits use simulated scores under recorded weights, for 60 members of each size:

| Rows recovered (lowest error) | 64 rows each | 600 rows each |
|---|---|---|
| Noise of 0.6 | 6 | 6 |
| Clamped at the reference's 99th percentile | 1 (0.21) | 0 (0.79) |
| **Both** | 0 (0.73) | 0 (0.73) |
| Both, at the 99.7th percentile | 0 (0.43) | 0 (0.75) |
| Neither, and a row is in every fourth round | 0 (0.79) | 1 (0.13) |
| Neither, every eighth round | 0 (0.77) | 0 (0.58) |

So a member does both if it repeats its rows within eight rounds. Members of a large consortium repeat them after about 16.

## On fresh tables, at a9c6cb2

The long fit gave 0 of 1,000 rows, 4 of 2,000 and **9 of 4,000, which misses the limit by one row.** With m = 0.42 it gave 6 of 4,000,
and five seeds lost another 0.0007 AUC with both 1,000 and 4,000 rows. One fit cannot tell 6 from 9, so `m` stayed.
The long fits to 12,000 and 24,000 rows did not finish. At ea3aaf0, 24,000 rows without noise gave 36 (0.15%) in 8,000 steps.

**The limit is too low for a small legitimate class.** hotels has 980 fraud and 9,884 legitimate rows, and was not among my tables.

| Recall at 0.1% on hotels | Two seeds |
|---|---|
| `sum_noise = 0` | .38, .42 |
| Default | .07, .18 |
| Without the clamp of legitimate scores | .15, .20 |
| Clipping without noise | .17, .12 |
| Without the other class's factor | .24, .12 |
| c = 3; also without that factor | .17, .04; .30, .34 |
| Only the fraud class clipped and noisy | .44, .46 |
| Only the legitimate class | .04, .09 |

So clipping the hardest legitimate rows is the cause. A separate limit for that class is the next thing to try, with a fit to those rows.
