# ONNX graphs do not match long padded or grouped codes

- **Found by:** an independent model tester.
- **Symptom:** With merchant IDs that are zero-padded to 18 digits in every table, 11,234 of 12,800 scores differed from `predict`.
  The graph's AUC was 0.81, against 0.88. So it was for 18 digits in groups. Release 0.3.0 does the same.
- **Cause:** The spec lists a code without its padding, and `_list_zero_paddings` ends at 16 digits. `_GROUPED_CODE` ends at 15,
  because the rewrite casts through float64.
- **Fix:** None yet.
- **Test:** `tests/known_issues/test_onnx_export_gaps.py`.
