# ONNX graphs do not match long padded or grouped codes

- **Found by:** an independent model tester.
- **Symptom:** With merchant IDs that are zero-padded to 18 digits in every table, 11,234 of 12,800 scores differed from `predict`.
  The graph's AUC was 0.81, against 0.88. So it was for 18 digits in groups. Release 0.3.0 does the same.
- **Cause:** The spec lists a code without its padding, and `_list_zero_paddings` ends at 16 digits. `_GROUPED_CODE` ends at 15,
  because the rewrite casts through float64.
- **Fix:** The graph removes leading zeros and group separators as text, for any length and also before a fraction.
  This also fixes listed values such as `03,3` and `1,000.5`.
- **Test:** `test_onnx_matches_any_count_of_leading_zeros_and_groups` in `tests/client/onnx/test_values.py`.
- **Cost:** Up to two more pattern matches per cell, and two more loops per column with listed lookup values.
  In one run, 30,000 codes padded to 18 digits took 0.29 s of CPU time, against 0.20 s; padded to 8 digits, 0.14 s against 0.15 s.
