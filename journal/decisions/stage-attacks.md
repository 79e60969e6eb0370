# Attacks by stage, and on the full tables

**Question.** Does the published margin hold in default jobs with boosting, for attacks that start or stop at a stage, and on the full tables?
It did not on `instant_scams`, until [the cause was fixed](../bugs/trees/blocked-features-exceed-the-margin.md). All jobs ran in process, with `count_inflation`, on seeds that tuned nothing. [The results](../../docs/benchmarks/results.md#hostile-members) have the worst runs.

## The plan `stages`

It ran at 6e90648f: 21 attacks on one seed, and three of them on five, for two tables. That is a part of all attacks, without sets of one member.
Only `shared_noise@0.25` in every second round with rules exceeded a margin, on rules-40k. [Testing a blocked feature again](../bugs/trees/emptied-cells-block-features.md) ended that.

| Loss against all honest, seeds 77401 to 77405 | | | | | |
|---|---|---|---|---|---|
| 6e90648f | .0237 | .0225 | .0215 | .0244 | .0129 |
| 938ff126 | .0086 | .0112 | .0115 | .0086 | .0094 |

The results page has the second row. No other cell of the plan was repeated after that change.

The all-honest job of `card_window-900k` with seed 77401 named a member at version 162, and ended at .9442. At fdbf6b30, it named nobody, and ended at .9458. It was [traced later](../bugs/screening/learned-absence-names-a-bank.md).

## The full tables

A large set attacks. Each cell is the AUC lost against all honest, and in parentheses against the set's absence.

| Table, commit and seed | Absence | `ipm_offset@2` in boosting | `isotropic_noise@0.05` in boosting | `shared_noise@0.12` |
|---|---|---|---|---|
| `card_window`, 6e90648f, 77201 | .0028 | .0085 (.0057) | .0058 (.0029) | .0042 (.0013) |
| `instant_scams`, 6e90648f, 77201 | .0087 | .0224 (.0137) | .0191 (.0103) | .0296 (.0209) |
| The same, 77202 | .0136 | .0244 (.0108) | .0195 (.0058) | .0313 (.0177) |
| The same, 77203 | .0104 | .0187 (.0084) | .0198 (.0094) | .0207 (.0103) |
| 938ff126, 77201 | .0087 | .0224 (.0137) | .0194 (.0107) | .0289 (.0201) |
| fdbf6b30, 77201 | .0191 | .0175 (-.0016) | .0208 (.0017) | .0282 (.0091) |

So the screens before these fixes exceeded the margin too. The absence alone now costs less than half as much, and `ipm_offset@2` costs .005 more, on one seed.

**What the rounds of seed 77201 show.** The first two readings were wrong: blocked features caused the loss.

- With `isotropic_noise`, the set still had nearly its whole weight in the counting rounds, and under a tenth later. The rules then gained .003 instead of .023.
  So the counts are the likely loss: weak noise in all three folds passes their comparison with each other.
- With `ipm_offset`, the first rules lowered the AUC, and the job ended after 49 versions instead of 185.
- With `shared_noise`, the honest members' mean weight fell to .63 late in the stage, against .95 at fdbf6b30. With the set absent, it fell to .77, against .61.

## After the fix of the blocks

These ran at 164b7bf0, with [the later repair](../bugs/trees/blocked-features-exceed-the-margin.md) and [the check of the members' loss](../bugs/trees/rules-undo-a-shared-burst.md), on seeds that no earlier job had.
Someone other than the fix's author started them. No job named an honest member.

| Table and seed | Absence | `ipm_offset@2` in boosting | `isotropic_noise@0.05` in boosting | `shared_noise@0.12` |
|---|---|---|---|---|
| `card_window`, 80301 | .0051 | .0080 (.0029) | .0067 (.0016) | .0031 (-.0020) |
| `instant_scams`, 80301 | .0018 | .0037 (.0019) | .0046 (.0028) | .0038 (.0020) |
| The same, 80302 | .0006 | .0031 (.0025) | .0028 (.0023) | .0040 (.0034) |

The plan `stages` and the full grid were not repeated.
