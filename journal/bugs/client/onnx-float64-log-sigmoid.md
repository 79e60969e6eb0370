# The export refuses LogSigmoid in float64

- **Found by:** an independent model tester.
- **Symptom:** `export` fails with `Could not find an implementation for Softplus`. The graph of release 0.3.0 was within 1e-6 of `predict`.
- **Cause:** `_ExactOperatorMode` replaces `log_sigmoid` by `softplus`, which ONNX Runtime 1.32 does not implement for float64.
- **Fix:** The trace computes `min(x, 0) - log(1 + exp(-abs(x)))` in float64, for every input type.
- **Test:** `tests/client/onnx/test_verification.py`.
