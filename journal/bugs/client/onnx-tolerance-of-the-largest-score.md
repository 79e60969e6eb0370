# A few large scores disable the verification of a module's graph

- **Found by:** an independent model tester.
- **Symptom:** A module had an in-place ReLU on a view, and the input `x / (abs(y) + 1e-8)`. With 1% of `y` missing, the export
  succeeded, and 12,763 of 12,800 scores differed, by 0.57 in the median. The earlier check of modified views refused it.
- **Cause:** `verify_module_graph` allows every row four times the largest rounding error of any row.
- **Fix:** Above 1e-5, a row's tolerance is also at most 32 times its own float32 error. One sample of that error can be 0 by chance,
  so it is the largest of nine, of which eight change the last bit of the weights.
- **Test:** `tests/client/onnx/test_verification.py`.
- **Cost:** Eight more forward passes per export.
