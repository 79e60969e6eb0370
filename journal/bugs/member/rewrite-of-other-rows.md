# Valid files were taken for rewrites that had lost their labels

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

- **Found by:** an independent model tester, and the extended property test (sorted windows).
- **Symptom:** A bank that exports its window anew as `part-<number>-<uuid>` lost valid parts in 2 to 5 of 7 jobs. After one attack,
  every day without fraud of a quiet region was left out. The last part of a window sorted by label was left out for its lack of legitimate rows.
- **Cause:** A shared prefix, a shared path or an equal row count was taken as proof of the same rows.
- **Fix:** Those only select a candidate, and the history's hashes of fraud rows decide (`member/lost_labels.py`). If the fraud count
  fell to under a fifth, the file is read again, and must hold three quarters of the candidate's fraud rows exactly once each.
  Equal rows in columns of few values do not reach that. Fraud rows that moved to other files are no loss, and a part that mostly
  holds such rows needs no legitimate ones. The exception for reused names, which counted gains and losses, is gone.
- **Rejected, by reasoning:** Comparing samples: two samples of 256 rows of a large file do not overlap. A sketch of all rows: each
  read would parse every cell. Requiring equal hashes also for the same path and row count: 0.3.0 finds lost labels there even
  if a column is recomputed or the job's columns change.
- **Test:** `test_valid_parts_of_a_moving_window_are_used`, `test_valid_days_of_regions_with_attacks_are_used`, `tests/member/test_renamed_files.py`.
  Of 30 valid histories per layout, these left out a file:

  | Layout | 0.3.0 | Now |
  |---|---|---|
  | Late labels, fixed names | 9 | 0 |
  | Sorted by label, new names | 5 | 0 |
  | Sorted by label, fixed names | 18 | 8 |
  | Regions, random names | 3 | 0 |
  | Five other layouts | 0 | 0 |

- **Cost:** The second read takes 0.6 to 0.7 s (Parquet) or 1.1 to 1.3 s (CSV) per million rows of 7 columns on a loaded machine, during the job.
  As in 0.3.0, a file with a new name or row count can lose its labels unnoticed at a bank with late labels, if the hashes do not match:
  the job's columns or their values changed, or it had over 4,096 fraud rows. Such a rewrite also ends an earlier fault.
- **Still open:** Other rows with the same path and row count are taken for a rewrite if the earlier fraud rows have left the source.
  A sorted window's part without legitimate rows can be left out if its rows have few distinct values.
  These limits are in `tests/known_issues/test_label_counts.py`. The fix let some [wrong labels train](lost-labels-in-rewrites.md).
