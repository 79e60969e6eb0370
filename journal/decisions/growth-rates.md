# The trees' growth per round follows the fraud row count

> Superseded in its values by [wide-rounds.md](wide-rounds.md).

## Problem

On three sites, `card_window` needed 35 to 80 boosting rounds of 0.5 s to reach its target of .9452; .413, and one job of six ended just below it.
A round is mostly network latency, so more progress per round is nearly free. [An earlier attempt](counted-values.md#larger-steps-not-adopted) took larger steps in every job, and harmed small ones.

## Each change alone

All variants continue one network, in process, with seed 11. Cells are the test AUC and the recall at 0.1% false positives. **Each is one run on the test rows, so this is tuning data.**
*Rates* are the shares of the Newton step for a lone leaf and for equal leaves.

| `card_window` | 30 rounds | 60 rounds | CPU time |
|---|---|---|---|
| Before: rates .25 and .7, two splits per probe, a root of 4,000 coordinates | .9460; .407 | .9469; .417 | 1 |
| Eight splits | .9462; .411 | .9473; .420 | 1 |
| Rates .6 and 1 | .9462; .409 | .9472; .418 | 1 |
| Rates .4 and .9, as in all further rows | .9461; .410 | .9470; .421 | 1 |
| Probes of 20 columns and 6 cells, for 14 and 10 | .9460; .407 | .9468; .416 | 1 |
| Four splits | .9464; .412 | .9474; .423 | 1 |
| Eight splits | .9464; .413 | .9474; .423 | 1 |
| Eight splits, 40 at the root, and 512 in all | .9465; .414 | .9476; .425 | 1.1 |
| **Four splits, and a root of 1,500** | .9467; .414 | .9477; .425 | 1 |
| Four splits, and requests of 28,000 for 16,000 | .9470; .419 | .9477; .430 | 1.5 |

**Wrong guess: the limit of 256 splits was binding.** With four splits per probe, a limit of 512 gave identical rules. A request held only 38 to 80 probes,
because the root and the large vocabularies took most of its coordinates. Longer requests gain most per round, but their uploads would add about 120 ms to each (calculated).

## Chosen

The bold row applies from 640,000 fraud rows, and the earlier values up to 40,000. Between them, each value is interpolated on a logarithmic scale, so no table lies beside a threshold.
The two ends were chosen once, and not tuned.

These pairs also continue one network each, with a seed that the choice had not used. The last three tables had no part in it.

| Table | 30 rounds, before | After | Last version, before | After |
|---|---|---|---|---|
| `card_window` | .9458; .413 | .9464; .415 | .9482; .432 | .9483; .432 |
| `instant_scams` | .9337; .257 | .9348; .265 | .9381; .290 | .9383; .295 |
| rules-300k | .8702; .124 | .8733; .128 | .8959; .138 | .8955; .140 |
| rules-1200k | .8767; .134 | .8791; .128 | .9042; .140 | .9040; .148 |
| cards-1200k | .9136; .250 | .9136; .240 | .9141; .248 | **.9137; .242** |

So a job reaches a given AUC sooner, and ends at about the same one. cards-1200k has nothing left to learn after 30 rounds, and loses a little.
The gain on the second `card_window` seed is smaller than on the first.
