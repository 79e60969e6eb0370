# The verification of a module's graph lacks missing values

- **Found by:** an independent model tester.
- **Symptom:** A module with `atan2` of two inputs was exported. Its graph scored NaN for the 640 of 12,800 rows that lacked both values.
  With `sigmoid(rows) // 0.1`, those rows differed by up to 0.025.
- **Cause:** A missing value is encoded as 0, but `_generate_rows` produces that only for a feature with a missing indicator.
  The graph computes `atan2` from `0 / 0`, and `0.5 // 0.1` as 5, where PyTorch has 4.
- **Fix:** None yet.
- **Test:** `tests/known_issues/test_onnx_export_gaps.py`.
