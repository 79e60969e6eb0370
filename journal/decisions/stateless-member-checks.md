# Member checks without baselines

## Problem

A member compared each file with the files of earlier jobs. That needed guesses about which file was which after a rename, a rewrite or a new
sort order. The checks had 42 expected failures, 14 of them for valid exports that were left out, and each patch added one on its other side.

## Decision

Earlier jobs no longer decide whether a file trains. They only tell new findings from steady ones. Eight modules were deleted.
[lost-labels.md](lost-labels.md) has the rule on labels.

- **The unit rule stays a fault.** On its own, it made every member decline a job whose held-out table was in cents, and with one member offline that job waited
  for its deadline. So the client gives a column an unbounded range if its scale differs from the promoted model's table. The members then train and
  report the difference, which prevents the promotion. Without a promoted model they still decline.
- **A file far above the fraud ceiling** is left out only if another file fits the ceiling. Otherwise a member with one file and a low ceiling would decline.
- **Findings from one pooled sample per member** were not built: a wrong day would show only when it filled a third of the window. Each partition is
  measured, and a finding is new if its level rose.
- **The end of a single file.** Without it, one day in cents was named in 0 of 20 seeds. The last 64th of the sample is now one more group, for findings only.
- **Shares** left the texts, and the share of unknown values is rounded down to a quarter.

## Measurements

- `data_checks`: no file is left out at the 1,312 members of the three window tables, or at the 930 of 17 public tables. A first job has findings at
  731 and 337 of them. In the window tables these are mostly columns that a member really lacks.
- `month.member_checks --seed 32`: 30 clean days leave nothing out, and give four new findings after a member's first job.
- `month.member_checks --incidents`, seed 33, and seed 34 with `--flat`: both incidents are named on their first day. The second run has one false `unchanged`, at a branch with almost no fraud.

docs/members/member-checks.md has the detection rates. The same benchmark on 0.4.0, with ten seeds and 30 fraud rows a day, shows what was given up:

| Mistake | 0.4.0 | Now |
|---|---|---|
| A day's labels are offset by a row | Left out, except in a single file | Not detected |
| An old day loses its labels | Left out, except in a single file | A finding if its name stays |
| Five days lose their labels, in files with random names | Left out | A finding |
| Every day loses its labels, or a day's labels are inverted | Left out | A finding |
| A day's amounts are negated | Left out, except in a single file | A finding; left out given a range |
| A day is in cents, in a single file | The member declines | A finding |

## Former expected failures

| Tests | Outcome |
|---|---|
| All of `test_valid_exports.py`; the tests that end in `_is_used` or `_are_used` in `test_label_counts.py`, `test_rewritten_partitions.py` and `test_member_checks.py` (14 cases) | Fixed; in `tests/member/test_valid_exports.py` |
| `test_findings_do_not_separate_two_shares_within_one_quarter` | Fixed; in `tests/member/test_data_checks.py` |
| `test_negated_days_in_a_single_file_are_not_used`, `test_partly_repaired_first_export_in_cents_is_not_used`, the placeholder case of `test_constant_column_is_a_fault_in_a_first_job` | Left out given `features.ranges`; in the same file |
| Its case of a newest day without fraud | No check can tell it from a day whose labels are late. It is left out from 100 expected fraud rows |
| `test_file_with_too_many_fraud_labels_is_not_used`, `test_fault_of_excessive_labels_lasts_until_the_repair` | The benchmark's row for wrong fraud labels |
| The five tests of files, windows and renamed days that lose their labels | Its four rows for lost labels. The variant beside a copy of the fraud rows has no row; with `id_column`, that copy restores the labels |
| `test_offset_labels_are_a_fault_with_few_fraud_rows`, `test_rewrite_with_twelve_offset_labels_stays_out_with_any_seed` | Its row for offset labels |
| `test_reordered_file_without_fraud_has_no_new_rows` | Its last row. Without any fraud row, such a file is never recognized |

`test_baselines.py`, `test_cent_blocks.py`, `test_lost_label_search.py`, `test_renamed_files.py` and `test_rewritten_labels.py` were deleted with their
mechanisms. The tests of gross drift now assert a new finding in place of a fault.

## Regression cases of the previous release

Of the member cases, 1 (`leak`), 2, 3 (`negated`), 7 and 9 pass once the job has ranges for the faulty columns, and 8 passes with the final rule on labels.
Two changed with this decision: in 3 (`small-file`), missing values are a finding, and in 10, offset labels train. The others pass unchanged, as do daily-7, guards-2 and guards-3.
