# Row identity is declared

## Problem

Release 0.4.0 guessed which rows of a table a model had trained on. It stored sketches of rows, IDs and timestamps, and weighed
them with a dozen thresholds in 1,727 lines. That area had 55 of the 247 expected failures: wrong figures, refused valid tables, and
digests that revealed rows. Each patch made a new false result on its other side. Three further faults needed no unusual input:

1. Bursts of related rows straddled the split. A pilot's job recorded AUC .941 and recall .35, and its test table gave .930 and .23.
2. Held-out rows that were also in members' files trained the model.
3. The runbook told banks to evaluate on their training files.

All recalls here are at 0.1% false positives. The *pilot* is the synthetic `bank_pilot`: 12 members with 4,000 fraud rows, a held-out
table of 10,000 fraud and 200,000 legitimate rows over 90 days, and a test table of 30,000 and 1,000,000.

## Warm starts

A job inherits weights only if its table is unchanged or its identity is declared. Prototypes measured the options for other jobs:

| Option | Result |
|---|---|
| **Start cold (chosen)** | Correct by construction. Over ten days, next-day AUC was .9139 against .9177 warm, in 35 rounds against 11 |
| Refuse the job | Stops every daily job at the upgrade |
| Keep reference rows out of the gradient | Screening and validation still read them: one public table kept .062 of its .247 AUC optimism |

A model stores one rule. A changed rule starts cold, so rules no longer accumulate. A digest of the whole table recognizes an
unchanged one. For a version of an earlier release, the file's SHA-256 in its job record does.

**False declarations.** A job's log record has hashes of its trained fraud rows' IDs and values. The next job starts cold if over 5% of its report's
fraud rows match. The prototype matched none with stable IDs, and 40 to 54% with rewritten ones. The IDs also guard the inferred timestamp,
which an export may shift.

*A failed first version* removed every match from the report, and carried the hashes through all ancestors. On a table of flags, new rows matched by
chance, and those were the most unusual fraud rows. The recorded AUC was .0014 too low on day 2, and .0057 on day 7. Now only the
parent's hashes count, and a match of values leaves the report only if under 1% of the fraud rows have exactly one equal. The first test of that fix
could not fail, because without IDs equal rows are in one part anyway. Running it on the old code showed that.

**A changed rule.** At first, the promoted model's reference rows left the report. An independent model tester found that the halved report could lose its alert threshold, so that
no job was promoted again. Now the report stays whole, and only the comparison omits those rows.

## Whole days

| Pilot, five seeds, in process | Recorded AUC; recall | Test AUC; recall |
|---|---|---|
| Hash of the values | .9419; .350 | .9297; .231 |
| **Every second day** | .9286; .262 | .9293; .234 |

- The part comes from the day number's reversed bits, not from a hash. A hash can put all days of a short window in one part.
- The rule stores the last day, so `evaluate` uses all of any later day. Otherwise a bank's next-day file would be empty on every second day.
- The last days as the report were not tried: a sliding window would move rows between the parts, and those days have the least mature labels.
- Periods below a day were not tried. No table here has bursts that short, so there was nothing to measure.
- Validation rows are still selected per row, because a week has too few reference days to divide. So bursts straddle the step and validation rows.
- **Cost:** in a table of seven days, the reference lacks three weekdays. With the pilot folded into a week and the weekday as a feature, three seeds gave
  test AUC .9304, .9257 and .9300, against .9306, .9298 and .9291. Their mean recall was .208 against .234. The recorded AUC was .932 against .945.
  The runbook therefore asks for two weeks.

The intervals of `evaluate` and `compare` sum each day's terms, which is the linear form of resampling days. Few groups get Bessel's correction and Student's quantile.

## Held-out rows in members' files

Every held-out row of the pilot was added to one member's file.

| Members omit | Runs | Recorded minus test AUC; recall |
|---|---|---|
| Nothing, with the old split | 5, cluster | +.0211; +.215 |
| Nothing, with whole days | 3, in process | +.0176; +.212 |
| The report's fraud rows | 5, in process | -.0004; +.072 |
| **All report rows** | 5, cluster | +.0003; +.041 |
| All report rows, by `id_column`; seeds 10 to 14 and a later trainer | 5, cluster | +.0022; +.051 |

The last run misses the goal of .05 recall by .001. Without shared rows, the same seeds gave +.0021; +.039. LightGBM, trained on no held-out row, also has
.030 more recall on these report rows than on the test table. `python -m benchmarks.quality.recorded_figures` gives the cluster figures.

The plan was to filter only fraud rows. That is not enough: the model also learns the report's highest legitimate scores, which set the threshold.
Legitimate rows make the filter about 20 times as large, and each member gets a copy. So they are included only while all copies stay within about 50 MB.

The filter is a sorted set of hash prefixes. Bloom filters of different sizes have independent false matches, so a member could confirm a guess by
intersecting a few days' filters. A job filters by IDs or by values, never both, because two independent matches would confirm a guess too.
A reserved range of keys needs no filter, but the operator would have to sample the table by that hash, so it cannot be a default.

**Open:** a filter covers only its own table. If each day's table is a new sample of the members' files, or lags behind them, earlier jobs have trained on today's report rows.
An independent model tester drew a new 40% sample daily. The recorded minus the test AUC drifted from -.004 to +.007, and two of three jobs were wrongly not promoted.
With a stable sample, all three were right. The runbook now asks for one. [reserved-rows.md](reserved-rows.md) has the fix, and shows that the misses on this page are sampling error.

## Cost in quality

One-line job files, in process, before this change and after it with the fraud rows' filter. The demo and flights have no timestamp, so their
report rows are the same on both sides. The others use their test tables.

| Table | Seeds | Mean AUC (worst) before | After |
|---|---|---|---|
| demo | 5 | .9410 (.9396) | .9410 (.9400) |
| flights | 10 | .9058 (.9037) | .9051 (.9014) |
| bank_pilot | 5 | .9297 (.9287) | .9293 (.9282) |
| instant_scams | 5 | .9224 (.9157) | .9225 (.9180) |
| card_window | 3 | .9218 (.9189) | .9283 (.9217) |

The difference on card_window is within the spread of its seeds, and is not claimed as a gain.

## A month of sliding windows

Daily warm starts on a cluster, with `id_column`. The table is 30 days of the pilot's, and every fractional number changes each day. The test table
covers the same days. Every job after the first started warm. The *control* is one model that trained on no held-out row, measured on the same rows.

| Jobs | Recorded minus test AUC; recall | The same for the control |
|---|---|---|
| First run, 1 to 30 | +.0067; +.024 | +.0066 AUC (LightGBM on the members' rows) |
| Second run, 1 to 30 | +.0068; +.026 | +.0002; -.017 |
| Second run, 31 to 60 | +.0028; +.016 | +.0076; +.048 |
| Parts swapped, 1 to 30 | +.0092; +.031 | +.0119 AUC (LightGBM) |

The goal was at most .005 AUC and .05 recall, so the first month misses the AUC goal with either half as the report. The likely cause is sampling error: a window's
report has only about 1,700 fraud rows, and consecutive windows share nearly all of them. LightGBM finds both halves of that month as much easier. But the second
run's control, a job without reference rows, does not, so a leak of a few thousandths is not ruled out. Over all 60 jobs, the excess was .0048, against that control's .0039.

## Removed tests

Fourteen files of `tests/data` tested sketches and guessed IDs. Their scenarios that still have a meaning are in `tests/data/holdout/test_parts.py` (*split*)
and `tests/client/scoring/test_evaluation.py` (*evaluation*). The expected failures ended as follows.

| Former test in `tests/known_issues` | Outcome | Test |
|---|---|---|
| `test_lineage_privacy` (2) | Fixed: no row digests | `tests/member/test_model_privacy.py` |
| `test_inherited_rules` | Fixed | split: `changed_rule_costs_one_cold_start_and_one_smaller_comparison` |
| `test_positional_split` | Fixed: optional columns are hashed | split: `unchanged_rows_need_no_declaration` |
| `test_id_divided_rows` (2); `test_missing_id_patterns`: fraud rows without IDs | Fixed: no ID is guessed | split: `undeclared_ids_have_no_effect` |
| `test_split`: growth of a burst | Fixed | split: `growth_of_a_burst_of_equal_fraud_rows_moves_none_of_them` |
| `test_split`: new transactions of the same cards; 150 recurring fraud rows | Accepted. Over 5% of exactly recurring fraud starts cold | split: `recurring_cards_and_payments_do_not_end_warm_starts`, `exactly_recurring_fraud_is_accepted` |
| `test_split`: Java spelling; both identifiers rewritten | Starts cold | split: `false_declaration_starts_cold`, `changed_table_starts_warm_only_with_a_declaration` |
| `test_split`: changed trained rows (2); changed discrete columns | Exact with `id_column`. Otherwise cold, and the promoted model's AUC is called an upper bound | split: `changed_table_starts_warm_only_with_a_declaration` |
| `test_member_model`: changed rows (23); `test_ids_from_one`: shifted times | Exact with a declared key. Otherwise labelled as an assumption | evaluation: `declared_rows_are_found_after_any_change_of_values`, `every_table_has_a_result_for_all_rows` |
| `test_member_model`, `test_split`: small shares of shared rows (4) | Fixed: the rule needs no recognition | evaluation: `any_share_of_unchanged_rows_is_found_without_a_declaration` |
| New tables that were refused or halved (10, in four files) | Fixed: the first result has all rows | evaluation: `every_table_has_a_result_for_all_rows` |
| `test_split`: model files of 0.2 (2) | No second result, with the cause | evaluation: `rule_that_cannot_be_applied_gives_only_all_rows_and_the_cause` |
| `test_metrics`: five fraud rows per card | Covered if the card is the `split_column`, or its rows share a day. Scores alone do not show the clusters | `tests/client/scoring/test_evaluation.py`; evaluation: `interval_resamples_days` |
| `test_metrics`: unreported fraud | Impossible: the same table results if those rows are legitimate, and the right threshold differs. It is in the fault model | |
| `test_replaced_directory` | Fixed | `tests/client/jobs/test_upload.py` |

Three earlier regression scenarios changed by decision. `evaluate` on a new table has its whole result under `all_rows`. A smaller `reference_fraction` starts cold.
If `split_column` puts every day of a short window in the reference, the job starts cold without reference rows: it recorded .6935, and fresh rows gave .6951.
