# The network's size follows the fraud count

> Superseded in part by [The network stage of a large job](large-jobs.md).

[The network stage of a large job](large-jobs.md) measured the sizes again, without lookup weights.

## Problem

The default network has 40 units, which were tuned on 40,000 fraud rows. A month of card payments has a million.

## Options

Test AUC and recall at 0.1% false positives of the network alone, in process, seed 1. Seeds differ by about .001 and .01, so each single difference is weak evidence.

| card_window | Parameters | Rounds | Result | CPU seconds |
|---|---|---|---|---|
| 40 units | 76,020 | 38 | .9371; .334 | 214 |
| The same with `rounds = 20`, and 80 | | | .9351; .307 and .9382; .343 | 104 and 335 |
| 64 units and heads of 48 | 121,324 | 39 | .9372; .328 | 294 |
| 96 units | 106,988 | 35 | .9382; .333 | 240 |
| 40 units, with more merchant buckets and 3 GiB of sampled rows per class | 93,940 | 44 | .9410; .359 | 207 |
| **The same with 96 units** | 124,908 | 36 | .9420; .369 | 243 |
| The same with 160 units | 160,300 | 36 | .9409; .351 | 309 |

On instant_scams, with 148,000 fraud rows, 40, 64 and 96 units gave .9284, .9258 and .9274. On six small public tables, 12 units were no better than 40
([overfitting](overfitting.md#small-held-out-tables) has three of them).

The wrong guess was that capacity limits the network. The members' samples and the merchants' buckets did: they gained four times as much.
Wider heads gained nothing. 96 units gained .001 in both comparisons and ended in fewer rounds, for uploads that are a third larger.

## Where the size is selected

The operator's client selects it from the ceilings in the log, as it resolves a warm start's settings. A first version read the local roster, which only the authority has, so an analyst's trial got a smaller network than the daily job. The leader knows the ceilings too, but cannot tell an explicit
`unit_count = 40` from the default. A warm start keeps its parent's size. Without ceilings, the network stays small.
