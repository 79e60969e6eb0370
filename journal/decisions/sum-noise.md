# Noise in the sums of a small class

> Superseded by [Clipping rows, and noise in small sums](row-clipping.md).

## The problem

The opened sums of 12 members with 1,000 fraud rows gave 400 rows over 30 jobs with different seeds, and 3
with the default seed. One job gave 1 of 250 (row-recovery.md). With `regularization = 0`, two sums of one
round differed by little more than an absent member's gradient. A fix may cost 0.001 AUC.

## What noise can do

By a rough estimate, a sum of P parameters over N rows carries a Fisher information of `0.07 P / (a N)` about
one input of one row, where `a` is the noise's variance over the sampling variance. The training noise,
averaged over 8 repeats, has an `a` near 0.05. With 13,000 parameters and 1,000 rows that is 18 per sum, and
an error of 0.25 needs only 16. Hiding a row through 900 sums would take an `a` near 50, and the budget
allows about 1. So affordable noise slows a search, and proves nothing.

## Options

AUC changes are means of three seeds, before screening allowed for the noise. Rows are those of a 2,400-step
fit to 30 jobs with different seeds, before the screening fix of row-recovery.md.

| Option | linear-6 | crashes | searches | Rows from rounds 1-3 | 4-6 |
|---|---|---|---|---|---|
| None | 0.7820 | 0.8772 | 0.7178 | 138 | 185 |
| New noise in each round, strength 1. Chosen | -0.0002 | -0.0008 | +0.0024 | 6 | 44 |
| Strength 3 | -0.0013 | -0.0067 | -0.0039 | 0 | 0 |
| Strength 2.5, falling to 1 by round 9 | Not run | -0.0014 | +0.0029 | Not run | Not run |
| One offset of 0.4 per row, in all jobs (`experiments/fixed_row_noise.py`) | -0.0012 | -0.0025 | -0.0144 | Not run | Not run |

The falling strength came from a wrong guess, that the first rounds leak most. Fixed offsets would also leave
every indicator exact. Two options were not run. Without the logged aggregate, the leader would still open it.
Noise from the helper would be known to the helper, which reads the log.

The noise is the difference of two gradients of the member's own batch. A fit could filter isotropic noise, and
random row weights stay in the span of the rows. The variance is `sum_noise² - (rows / 6,000)²`, if positive.

## Two failures

- **Screening took the noise for an attack.** On the 1,000-row consortium, whose reference is larger than
  its members' data, it removed a third of the honest weight and cost 0.009 AUC. Unscreened, six seeds gave
  0.9274 with the noise and 0.9265 without. Screening now expects the added variance. That leaves hostile
  members more room, yet two attacks with two seeds each ended higher there: 0.9195-0.9279 against 0.9172-0.9198.
- **A least coefficient of 0.15** cost 0.0026 on a test table with an AUC of 0.98, against 0.0006 without it.
  It now applies only as `regularization` falls below 1. At 0, the difference of two sums has a cosine of
  -0.05 to 0.18 with an absent one-row member, in six runs; it was -0.16 to 0.90.

## Cost

The cases `no-sum-noise` and `defaults` of `benchmarks.quality.final_auc`: the mean of seeds 101-105, and
its standard error.

| Data | Fraud rows | Without | With |
|---|---|---|---|
| loans | 313 | 0.6591 ± 0.0060 | 0.6610 ± 0.0075 |
| birds | 684 | 0.8731 ± 0.0008 | 0.8737 ± 0.0007 |
| crashes | 727 | 0.8762 ± 0.0010 | 0.8773 ± 0.0004 |
| wages | 806 | 0.9200 ± 0.0003 | 0.9204 ± 0.0005 |
| linear-6 | 815 | 0.7819 ± 0.0002 | 0.7817 ± 0.0002 |
| `synth --members 12 --rows 1000000` | 1,000 | 0.9279 ± 0.0011 | 0.9273 ± 0.0018 |
| diamonds (three seeds) | 1,128 | 0.9868 ± 0.0000 | 0.9868 ± 0.0002 |
| census-rare | 1,238 | 0.9457 ± 0.0001 | 0.9458 ± 0.0001 |
| searches | 1,890 | 0.7190 ± 0.0017 | 0.7201 ± 0.0011 |

Other objectives and models were not measured.

**Still missed.** The default seed and single jobs now give no row, but the strongest fit gets 201 of 1,000
from 30 different seeds. With `sum_noise = 3` it gets 2, but that costs 0.0004 on linear-6, 0.0011 on crashes,
0.0018 on that consortium and 0.0104 on searches. Strength 2 was not tried, and no fit was retuned for the noise.
