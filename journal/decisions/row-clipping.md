# Clipping rows, and noise in small sums

> Superseded in part by [One noise rule for every size, and the leaks beside it](row-hiding-limits.md).

It replaces the noise of [sum-noise.md](sum-noise.md), and [row-hiding-limits.md](row-hiding-limits.md) revises it.
Every count is one run of a fit, and so a lower bound.
*Small* is `synth --members 12 --rows 1000000`, with 1,000 member and 1,000 reference fraud rows. Its AUCs are
means of three tuning seeds, with a standard error near 0.001. It reached 0.9231 with the earlier noise.

## The problem

At aceec95, 30 daily warm starts gave 9 of 1,000 fraud rows (6 with a sliding window, 0 with a window of three
days), and 30 different seeds 197. Members' highest scores gave 6 to 10 of 40,000. The noise followed the class
total, so `positive_batch_rows = 384` switched it off.

**The limit of 6,000 rows was a wrong guess.** It rested on one short fit. Without noise, 30 seeds give:

| Fraud rows | 6,000 | 12,000 | 24,000 |
|---|---|---|---|
| Recovered; of the hardest 5% | 519; 77% | 118; 14% | 9; 0.8% |

The limit is now 24,000. A higher one would add noise and bytes whenever a 40,000-row job's slow members are late.

## Options

The *short* fit has 180 sums and 5,000 steps. The *long* one has 540 sums, 15,000 steps, and a whitening nearer to the
noise's (`--dampings 0.3 0.1`). `m` is the noise multiplier, and `d` the metric's damping. Limits are relative to a
typical misranked row. These jobs have the plain pair loss.

| Design | AUC on Small | Short fit | Long fit |
|---|---|---|---|
| Neither clipping nor noise, unscreened | 0.9243 | | |
| Norm limit 1 alone, unscreened | 0.9249 | | |
| With m = 0.12; 0.15; 0.2; 0.3, unscreened | Not run; 0.9212; not run; 0.9174 | 44; not run; 3; 1 | |
| m = 0.3 with d = 0.3; 1; 3; 10; Euclidean, unscreened | 0.9174; 0.9175; 0.9176; 0.9154; 0.9077 | | |
| Norm limit 0.5, with and without `loss_scale`, unscreened | 0.9224; 0.9220 | | |
| Norm limit 0.2, m = 0.3, d = 1 | 0.9239 | 0 | 0 |
| Only the loss coefficient clipped, m = 0.3 | 0.9249 | 1 | |
| The same, m = 0.33, d = 0.2 (58fb87d) | | | **96** |
| The same with d = 1; also m = 0.5; d = 4 and m = 0.4 | | | 25; 5; 2 |

Clipping only the coefficient needs no per-row norm, and lost 0.003 on cards-150 where the norm limit lost 0.006:
a limit on one class's norms lowers the scores of unusual rows. It passed the short fit and was the default for a few
commits. **The short fit is no test:** the long one then recovered 96 rows.

The tail loss changed the best limit. It gives every fraud row a similar coefficient, so a low limit flattens the loss.

| With the tail loss | AUC on Small |
|---|---|
| `sum_noise = 0` | 0.9276 |
| Coefficient and norm clipped at 0.4; 0.75; 1.2; 1.7 times the mean coefficient | 0.9179; 0.9199; 0.9230; 0.9243 |
| At 0.75 without noise | 0.9213 |
| Norm alone at 0.85; 1.3; 1.9 | 0.9221; 0.9225; 0.9253 |
| **Norm at 1.6, m = 0.3, d = 2.5. Chosen** | 0.9239 |

A fixed d = 2.5 and a limit in proportion to the square root of the rows cost 0.026 with batches of 6,000 of 30,000
rows, because the step damps weak directions less when there are more rows. With d in inverse proportion to the rows
and the fourth root, that is 0.004.

**Norms come from 16 random products** with the Jacobian, and not from each layer's factors. So lookup weights, ReLU
networks and PyTorch modules need no code of their own. The metric is sent as int8 Cholesky factors: flights'
broadcast grows from 33 to 87 KB. A first prototype sent eigenvectors, 113 KB, and failed on lookup weights.

## On a fresh table

With 1,000 fraud rows and five fresh seeds, the AUC is 0.9105. It is 0.9163 with `sum_noise = 0`, and was 0.9131 at
aceec95. The long fit recovers no row. **With 4,000 rows, 30 seeds gave 38,** and 30 daily warm starts none.
The damping of 0.7 there had been chosen for the AUC, without a fit. With 1.3 they give 18, and with 2.5 they give 15.
`MIN_DAMPING` now keeps 2.5, unless a sum samples its class. Over three seeds, that changed the AUC of six tables with 4,000
to 18,000 fraud rows by -0.001 to +0.002. Eleven of the 15 are among the hardest 5%, so a lower norm limit is the next
thing to try. Sums between 4,000 and 24,000 rows were not fitted with the noise.

## Screening and the noise

That prototype widened every screen by three times the noise's variance, and `targeted_false_fraud` then cost
0.017. Now the leader draws a sample of the sum's noise and subtracts its size from the two statistics that it
enters. The z-scores get no allowance. The same attack costs 0.004, as it did before any clipping.

- Without dividing the remainder by the noise too, its fluctuation removed up to 19% of the honest weight.
- Noise on the output bias could make an honest mass negative, which names a member. That coordinate has none.
- The score screen excluded an honest holder of a new pattern, whose clipped rows have less mass than its scores
  imply. Without any audit of a clipped class, pool poisoning cost up to 0.0058 in the tests. Such a class now counts
  only if the other class's scores are false too, which gives 0.0035.
- A pattern that one slow member holds needed 8 instead of 3 waiting rounds, with 2,000 fraud rows.

## Differential privacy, prototyped and not built

Ten noisy member rounds after 30 steps on the reference, with delta 1e-6 and no screening:

| Mean AUC of 3 seeds | Reference alone | ε = 1 | 4 | 20 | Not private |
|---|---|---|---|---|---|
| regional-300 | .9516 | .9533 | .9603 | .9659 | .9729 |
| mixed-1000 | .9111 | .9139 | .9217 | .9262 | .9364 |
| flights | .8716 | .8738 | .8845 | .8957 | .9054 |

Epsilon 4 becomes 31.7 over 30 jobs. It leaves no budget for screening products, and 5% hostile members at the hard
bound removed all gain from member rows. Against .9599 on regional-300, these failed: a subspace of 500, 1,500 or
4,000 directions (.9516, .9535, .9588); Euclidean or diagonal clipping (.9543, .9573); no reference training (.9539);
5 or 30 rounds (.9584, .9602); a smaller network (.9568). Seven private warm starts stopped at .955, against .977. For
the default, one input basis per job shrank the broadcast but cost up to 0.004.
