# A valid file without a sparse column was a label fault

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

- **Found by:** an independent model tester.
- **Symptom:** A daily file lacked the only strong column, which was optional and 45% null. It was left out for
  `label_signal`.
- **Cause:** The first fix for [partly missing values](partly-missing-label-signal.md) required a rise of 60 points,
  which such a column cannot reach.
- **Fix:** The 60% refer to the earlier values. So that sampling noise in a rare column does not disable the check, the
  rise must be 25 points or 5 standard errors. With only the first condition, columns that were over 75% null still failed.
- **Test:** `tests/member/test_baselines.py`.
- **Cost:** Not measured.
