# A warm start ignored `features.public`

- **Found by** an independent model tester: 200 of 204 values stayed hidden, so the ONNX graph still needed ONNX Runtime.
- **Cause:** a value always kept its parent's digest.
- **Fix:** in a public column, the texts that match a digest replace it and inherit its weight.
  A job that hides or lists a column no longer ends `unchanged`, which kept the old spec promoted.
- **Test:** `test_warm_start_lists_the_values_of_a_newly_public_column`, `tests/rounds/policy/test_promotion.py`.
- **Cost:** a hidden value with under 5 rows in that day's table has no text, and loses its weight.
