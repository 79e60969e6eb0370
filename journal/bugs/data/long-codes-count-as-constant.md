# Long codes with a common prefix count as constant

- **Found by:** a model that wrote a test of ONNX spellings.
- **Symptom:** A column `terminal_code` of 200 codes with 15 digits is no feature, for the reason `constant`. Release 0.3.0 does the same.
- **Cause:** `fit_column` also fits such codes as a quantity. They are equal as float32, and that fit's `UnusableColumnError`
  drops the categories too.
- **Fix:** Such a column keeps its categories, and gets no quantity.
- **Test:** `test_long_codes_with_a_common_prefix_are_a_feature`.
