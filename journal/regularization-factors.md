# Which regularization factors are needed

## Problem

Five factors of `algorithms/regularization.py` could be deleted without a failing test, and nobody knew whether they still helped.

## Ablation

A two-level design of 16 runs per table, with 22 rounds and the members merged into 20. Cells are the AUC change from *removing* the
factor, in units of .0001. The design confounds a factor with interactions of others, so single cells are uncertain.

| Table | Noise by difficulty | Less noise if narrow | Dropout by rows | L1 saturation | L1 by width | L1 by column norm | L1 by curvature | Hidden L1 | Standard error |
|---|---|---|---|---|---|---|---|---|---|
| flights | 2 | 7 | -6 | 17 | -2 | -10 | -3 | -2 | 8 |
| mixed-12 | 12 | -2 | -19 | 16 | -15 | -35 | -7 | -22 | 8 |
| ledger-40 | -22 | 13 | -9 | 14 | 7 | 24 | 14 | 17 | 18 |
| trees-40 | -37 | 24 | 2 | 21 | -111 | -136 | -11 | 11 | 10 |
| network-100 | -9 | -2 | -9 | 5 | -1 | -17 | -6 | 3 | 3 |
| linear-6 | -11 | 0 | -4 | 13 | -15 | -21 | -11 | -4 | 3 |
| clusters-400 | -16 | 11 | -60 | 59 | -9 | -117 | -3 | -39 | 19 |
| searches | 13 | -1 | -35 | 11 | 25 | -11 | -12 | 8 | 13 |
| voters | -1 | 1 | -22 | 34 | -20 | -36 | -6 | -15 | 5 |
| stops | -3 | 6 | 0 | -3 | -5 | 10 | -3 | -4 | 5 |
| wages | -1 | 10 | -10 | -3 | 0 | 5 | -3 | -4 | 5 |
| crashes | -7 | -10 | 7 | -3 | -10 | 8 | 4 | 0 | 7 |
| movies | -10 | 3 | -5 | -3 | 0 | -10 | 5 | 4 | 3 |
| birds | 7 | -6 | 2 | -20 | 29 | 20 | 7 | 24 | 10 |

## Decision

The narrow-table factor and the curvature factor are gone. The input L1 penalty rose from 2.7e-4 to 3.3e-4, which replaces the latter's mean.
Each remaining factor has a test in `tests/algorithms/test_regularization.py`. Those tests check the penalty's behaviour, not an AUC.

Removing the saturation looked like a gain on these tables. It then cost mixed-1000 .0034 (standard error .0003), so it stays. A
saturation that depends on the row count might gain .001-.002 on small tables, and was not tried.
