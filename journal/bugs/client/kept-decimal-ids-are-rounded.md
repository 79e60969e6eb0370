# Kept decimal IDs are rounded beside a float column

- **Found by:** an independent model tester.
- **Symptom:** One file had DECIMAL(18,0) IDs, and another an empty float64 column of that name. `predict --keep-column`
  changed 937 of 1,000 IDs, and exited with 0.
- **Cause:** The files' common type is float64, and Arrow's cast from a decimal does not report rounding.
- **Fix:** Decimals beside floats are kept as text. Integers beside decimals count as DECIMAL(20,0), because Arrow's common type was too narrow, which refused valid files.
- **Test:** `tests/client/scoring/test_kept_types.py`.
- **Cost:** The output column of such files has another type.
