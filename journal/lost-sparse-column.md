# A valid file without a sparse column was a label fault

- **Found by:** an independent model tester.
- **Symptom:** A daily file lacked the only strong column, which was optional and 45% null. It was left out for
  `label_signal`.
- **Cause:** The first fix for [partly missing values](partly-missing-label-signal.md) required a rise of 60 points,
  which such a column cannot reach.
- **Fix:** The 60% refer to the earlier values. A rise of 25 points is still required, so that sampling noise in a rare
  column does not disable the check. The bug thus stays open for columns that were over 75% null
  (`tests/known_issues/test_sparse_column.py`).
- **Test:** `tests/member/test_baselines.py`.
- **Cost:** Not measured.
