# Kept decimal IDs are rounded beside a float column

- **Found by:** an independent model tester.
- **Symptom:** One file had DECIMAL(18,0) IDs, and another an empty float64 column of that name. `predict --keep-column`
  changed 937 of 1,000 IDs, and exited with 0.
- **Cause:** The files' common type is float64, and Arrow's cast from a decimal does not report rounding.
- **Fix:** None yet.
- **Test:** `tests/known_issues/test_kept_decimals.py`.
