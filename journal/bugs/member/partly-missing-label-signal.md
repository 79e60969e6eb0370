# Partly missing values disabled the label check

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

- **Found by:** an independent model tester.
- **Symptom:** With 30% nulls in the informative columns, a file with offset labels trained without a finding. 0.3.0
  left it out.
- **Cause:** `label_signal` skipped a column once its missing share had risen by 25 points, although most of its signal
  remained.
- **Fix:** It skips a column only if it has also lost 60% of its values.
- **Test:** `tests/member/test_baselines.py`.
- **Cost:** With 20% to 57% nulls, the tester found 32 of 32 offsets detected and 0 of 32 valid files refused.
