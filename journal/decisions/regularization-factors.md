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

## Fewer constants

A saturated design of eight runs on each of 11 tables with 700 to 13,000 fraud rows. Cells are the mean change of the final AUC, and its range, in units of .0001.

| Change | Mean | Range | Constants |
|---|---|---|---|
| **Input noise follows the L1 penalty's exponent, without upper limits** | +1 | -14 to +26 | -3 |
| **The L1 saturation follows it** (+2 and +9 on the large presets) | -3 | -23 to +14 | 0 |
| **Curvature rows are sampled in proportion to their weight** | 0 | -11 to +11 | -1 |
| **A score bin has no prior count** | -1 | -16 to +19 | -1 |
| Dropout follows that exponent | +7 | -4 to +35 | -1 |

The last looked best, and was wrong: it cost .006 on `mixed` with 1,000 fraud rows and a reference of as many (four seeds), so it was reverted.

Five more constants went with their code. Indicators get the continuous inputs' noise, in the embedding's units. Each step subtracts the mean probe score from the output bias, which
replaces a feedback on the class scales. A job without validation rows has the shortest phases instead of a length of its own. The row limit of a member without ceilings equalled another limit.

A cost: with 8 units and 16 rounds, the screening tests' honest job fell from .9164 to .9122 (eight seeds). The saturation, the noise and the initial steps each explain about .001.
