# ONNX differed from `predict` for a code with many decimal zeros

- **Found by:** An independent model tester.
- **Symptom:** With `5411.0000000000`, scores differed by up to 2.8.
- **Cause:** The graph's pattern for a code's quantity allowed only spaces and two zeros.
- **Fix:** It accepts every spelling of `parse_code` that `Cast` can parse. Digit groups, leading punctuation and digits
  outside ASCII stay a known issue: standard ONNX cannot delete characters.
  One pattern per digit and position could read them, and was not tried.
- **Test:** `test_onnx_reads_a_code_as_predict_does`.
- **Cost:** Not measured.
