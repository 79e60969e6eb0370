# The verification of a module's graph lacks missing values

- **Found by:** an independent model tester.
- **Symptom:** A module with `atan2` of two inputs was exported. Its graph scored NaN for the 640 of 12,800 rows that lacked both values.
  With `sigmoid(rows) // 0.1`, those rows differed by up to 0.025.
- **Cause:** A missing value is encoded as 0, but `_generate_rows` produces that only for a feature with a missing indicator.
  The graph computes `atan2` from `0 / 0`, and `0.5 // 0.1` as 5, where PyTorch has 4.
- **Fix:** The verification repeats its 2,048 rows with a share of missing cells that rises from 0 to 1, unless the module raises an error
  for them. The trace replaces `atan2`, `//`, `%` and `torch.div` with `rounding_mode="floor"` by PyTorch's own definitions, so these modules still export.
- **Test:** `tests/client/onnx/test_verification.py`.
- **Cost:** The verification has twice the rows. It refuses a graph that is wrong only for missing values, even if the user's tables have none.
