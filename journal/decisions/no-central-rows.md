# Jobs without central rows are not released

## Problem

Some consortia cannot give the operator any row. The goal was `holdout_source = "members"`, within .005 AUC of a job with a table on the three window tables.

## The prototype

It is commit 03d84512, on the branch `members-holdout`, with its tests, its page `docs/member-holdout.md` and the scripts below.

1. Members reserve a tenth of their rows by a hash of `id_column`, as with [reserved rows](reserved-rows.md).
2. A profile job collects coarse, unmasked summaries of each member's columns. A second sums masked histograms of each column and class, like an [evaluation](member-evaluation.md).
3. The client draws 60,000 rows from the histograms, each cell independently, and submits an ordinary job with them.
4. The network takes the path for a job without reference rows. The rules use the drawn rows for bins and correlations. One flag in the plan selects both.
5. The leader then queues an evaluation of the last and the promoted version on the reserved rows. It gives the metrics and thresholds, and decides the promotion.

This works through the CLI and the API on three replica processes, also with a warm start and a failover. The recorded AUC is within 2e-4 of scikit-learn's on the reserved rows.
Only the last version is measured. **It is not released, because training diverges on two of the three tables.**

## Measurements

    python -m benchmarks.quality.member_holdout DATA_DIR central honest

Each cell is one run's test AUC and recall at 0.1%, with seed 1 and the training code of commit 30911a43.

| Table | With a table | Prototype: the network | With rules | Gap |
|---|---|---|---|---|
| `bank_pilot` | .9343; .234 | .9195; .206 | .9233; .218 | .011 |
| The same, with 60 + 80 fixed rounds | | .9233; .216 | .9294; .218 | .005 |
| `instant_scams` | .9380; .294, from the docs | .9112; .168 | .8797; .108 | .058 |
| `card_window`, on real processes, stopped after version 60 | .9444; .392, from the docs | .9058; .199 | .8285; .011 | .116 |

Variants ran on every fourth member of `card_window` (`experiments/no_central_rows/variants.py`). A copula adds the members' true rank correlations, and has their real values.
The two rows with real rows ran on the prototype's own commit, which has other values for large jobs.

| The leader's rows | Hyperparameters | The network, at versions 24 to 32 | With rules |
|---|---|---|---|
| Real, with labels | Large job | .9169; .255 | |
| Real, with `reference_fraction = 0` | Large job | .8662; .146 | |
| Independent cells | Large job | .8753; .105 | |
| Independent cells | Default | .8804; .157 | .8401; .044 |
| Independent cells | Default, 0.3 times the learning rate | .9060; .166, and .9065; .170 at version 60 | |
| Copula | Large job | .8385; .076 | .7950; .076 |
| Copula | Default | .8470; .097 | .8264; .112 |

Real unlabelled rows do no better than drawn ones, and shorter steps help. So the likely cause is the lack of labelled rows, which validate each step and select the rules.

An earlier experiment (`compare.py` there, on commit d64745d3) had real values in the drawn rows, inferred the column types from them, and ran 60 + 80 fixed rounds. It did far better, and the difference was not isolated.

| Table | Drawn rows | The network | With rules |
|---|---|---|---|
| `bank_pilot` | Independent cells | .9214; .211 | .9277; .213, without screening |
| | Copula | .9198; .203 | .9267; .207. Used as a trusted table: .9226; .174 |
| `instant_scams` | Copula | .9285; .239 | .9371; .283 |
| `card_window` | Copula | .9346; .317, after a recall of .015 on the way | .9420; .373 at version 100, and .9376; .272 at 140, with 8 honest members excluded |

### Hostile members

The prototype's report says that no margin applies. Attacks ran only on `bank_pilot`, with one hostile member of 12 that declares its ceilings. None attacked the profile or the final evaluation,
where [false scores](../../docs/operators/evaluation.md#error-and-hostile-members) could decide a promotion.

| Hostile member | Attack | The network | With rules |
|---|---|---|---|
| None | | .9195; .206 | .9233; .218 |
| Small | `label_flip` | .9179; .206 | .9247; .205 |
| Small | `shared_noise@0.12` | .9163; .203 | .9266; .202 |
| Large | `input_injection@1` | .9183; .203 | .9256; .211 |
| Large | `label_flip@0.5+padding@0.2` | .9133; .191 | .9204; .195 |

## What a release needs

- Validation from the members in every round, such as a histogram of their reserved rows' scores beside each update. It could reject steps, select the rules, and give each version an AUC.
- A better vote on types. On the quarter of `card_window`, the profile took the sparse text column `device_model` for numbers.
- Consent before the first profile. A member that has pinned no columns reports the frequent values of all of them.
