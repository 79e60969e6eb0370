# Codes that Spark wrote as doubles matched no category

- **Found by:** an independent model tester.
- **Symptom:** 15,101 of 22,000 scores were wrong for a file with codes such as `1.0082099E7`.
- **Cause:** A key's exponent needs a sign, because `3E07` is an alphanumeric code.
- **Fix:** The fit, the matcher and the ONNX graph expand Java's form of an integer of 8 to 15 digits. A feature with
  digests does so only if it has `has_long_codes`, since an older one may hold digests of the unexpanded texts. Changing
  `compute_key` was rejected: stored digests and splits depend on it.
- **Test:** `tests/client/scoring/test_prediction_input.py`.
- **Cost:** The spec publishes one more bit per column. An older model with hidden codes needs a warm start, or a cold
  start if its own table had Java's form. In `split_column`, the two spellings still hash differently.
