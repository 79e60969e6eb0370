# Intervals of an AUC with few fraud rows

## Problem
DeLong's interval uses the sample variance of the fraud rows' placements. A few rows rarely include a badly ranked
one, so the interval is both too high and too narrow.

## Choice
A placement lies in [0, 1], so its variance is a share of AUC (1 - AUC). The interval is now Wilson's for that share,
which is estimated with a prior of 0.6 that counts as 10 rows. Student's t and the logit transform were not built: neither
helps when the sample variance is 0. A difference has no such bound, so its margin adds one row's effect, 1/n, in quadrature.

Coverage in percent of 1,000 samples with 500 legitimate rows, before and after. The constants were not tuned.

| Fraud scores; true AUC | 3 rows | 10 | 30 | 100 | 300 |
|---|---|---|---|---|---|
| Normal; 0.76 | 76, 99 | 88, 98 | 93, 97 | 95, 97 | 96, 96 |
| Normal; 0.92 | 64, 98 | 82, 99 | 90, 97 | 93, 95 | 94, 94 |
| Twice as wide; 0.91 | 50, 96 | 75, 96 | 87, 92 | 93, 95 | 95, 95 |
| 15% look legitimate; 0.92 | 33, 97 | 70, 95 | 87, 94 | 90, 94 | 93, 94 |
| Normal; 0.98 | 49, 99 | 70, 99 | 82, 99 | 89, 96 | 93, 96 |
| Difference to a model that misses a tenth of the fraud: worst of the five | 34, 58 | 57, 96 | 83, 89 | 92, 93 | 92, 93 |

A difference on 3 or 30 rows is still covered too rarely.
