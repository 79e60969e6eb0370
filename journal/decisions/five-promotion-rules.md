# Five promotion rules

## Problem

Promotion had gained a rule for each wrong table that someone had tried: column shifts, truncation, unusable columns, copies,
unconfirmed gains, and an exception for repeated measurements. They refused valid tables and overlapped. A replay of one run of
`promotion_faults` suggested that five rules refuse the same harmful models: comparable, not worse, control, members agree, holders present.

## Measurements

`python -m benchmarks.quality.promotion_faults --seed N`, 44 jobs each.

| Rules | Seed | Failed jobs | Harmful models; promoted | Harmless models; promoted |
|---|---|---|---|---|
| The five, as replayed | 21 | 7 | 24; **1** | 13; 4 |
| | 22 | 10 | 20; **2** | 14; 4 |
| With the two conditions below | 23 | 4 | 22; 0 | 18; 6 |
| | 24 | 4 | 21; 0 | 19; 5 |
| | 25, `regional`, stopped after 29 jobs | 3 | 16; 0 | 10; 1 |

The replay was fitted to its one seed, and missed two cases. Both now belong to the first rule:

- **A cold start on an emptied column** drops that column. Members then never read it, and the promoted model is lowered alike, so no
  other rule sees the loss (AUC .917 against .932). A job must not lose a column of the promoted model.
- **A table of 520 rows, repeated 100 times,** tripled the alert rate. The size of a table now counts distinct rows.

Column shifts remain as warnings, since they name the cause. A leak in two columns of the fraud rows was promoted at an AUC of .920 on seed 22, near the limit
for harm. The deleted gain rule would not have applied to it: its paired gain was .02.

The acceptance of optional columns lost its path for models of 0.3, which scored the old weights again. Such a cluster needs one `fedauc promote`.

## Tables that leak their labels

Seed 71 then promoted one of 22 harmful models. A column that was scaled only in the fraud rows raised the table's AUC to .994, and the model had .840 on correct rows.
So the deleted gain rule had been needed. Eight more such tables on that seed showed a second cause.

| Change to rule 4 | Result |
|---|---|
| Compare the members' AUC whenever the table's has moved by .01, and not only if it has fallen | Of seven harmful models, one was promoted, at .784. That table was promoted again in four of five jobs |
| After a rise, screening must have left three quarters of the fraud weight | None of five jobs on that table was promoted |

Screening trusts the reference rows. It had removed 35% to 63% of the fraud weight, the model had overfitted the remaining members, and their scores gave an AUC of .99.
Members that are rightly screened out and hold a quarter of the fraud rows now withhold such a promotion too, until they are revoked.

| Unused seed | Rules | Jobs | Harmful models; promoted |
|---|---|---|---|
| 72 | With the first change, without trees | 44 | 21; 0 |
| 73, `--repeats 1` | With both, and the boosting stage | 22 | 13; 0 |
| 811 | The same | 44 | 23; 0 |
| 813, `--repeats 1` | The same | 22 | 12; 0 |

## Rules that lacked evidence

After 0.5.0, testers found rules that passed when they could not be evaluated: [few compared rows](../bugs/client/few-compared-rows.md),
[an emptied column](../bugs/client/emptied-sparse-column.md), [one wrong day](../bugs/client/one-wrong-day.md),
[a moderate shift](../bugs/rounds/moderate-majority-finding.md), [a new column](../bugs/training/new-column-with-late-labels.md) and
[a chain of warm starts](../bugs/rounds/warm-start-chain-drift.md). These runs had all fixes but that of a new *required* column.

| Check, on an unused seed | Result |
|---|---|
| `promotion_faults --seed 4902`, 44 jobs | 3 failed. Of 22 harmful models none was promoted, and of 19 harmless ones 5 |
| `month.run --days 30 --seed 4901`, without incidents | No day was refused, as with 0.5.0 |
| The members' findings on five presets of 12 to 1,000 members, seed 4931 | No majority. The most frequent finding had 403 of 1,000 members |

A first job's table and a strong periodic column are unchanged. Refusing every first job would stop each documented
first run. A table of two days whose alert rate triples gives thresholds that would not hold on the next day either.

## Former expected failures

| Test | Outcome |
|---|---|
| `test_first_model_whose_alerts_need_an_optional_column_is_not_promoted`, `test_sampling_error_of_one_round_does_not_prevent_a_promotion` | Fixed; in `tests/rounds` |
| `test_sliding_window_with_a_strong_periodic_column_is_accepted` | The prediction that it would pass was wrong. The control refuses some two-day tables, because the promoted model's alert rate really changes 3 times. A table of the whole period passes. `test_strong_periodic_column_is_refused_only_if_it_triples_the_alert_rate` asserts both |
| `test_first_table_whose_legitimate_rows_include_fraud_is_not_promoted`, `test_small_table_with_unreported_fraud_is_refused`, `test_table_that_lacks_a_quarter_of_a_columns_range_is_refused` | Detection rates of `promotion_faults --only`, in docs/operators/jobs.md |
| `test_false_scores_cannot_tip_a_comparison_of_the_members_auc` | Open |

Deleted with their rules: `test_copied_rows.py`, `test_promotion_sampling_error.py`, and the tests of filtered tables, drifting counters and large gains.
So a first job's table of repeated rows is no longer refused.

## Both sides, with the rules of 0.6.0

`promotion_faults --repeats 2` promoted no harmful model in 44 jobs with seed 9101, and none in 44 with seed 9102 after [recent values](../bugs/training/new-category-with-late-labels.md) were added.
It refused 23 and 21 harmful models, and 12 and 13 harmless ones. The 7 of 22 harmful [first jobs](../bugs/rounds/first-job-promotion.md) of seed 9103 were promoted.

Thirty clean warm starts ran once with each release, on a sliding window of 14 days with late labels, a weekday and a weekend flag. None was refused, against one with release 0.5.0.
