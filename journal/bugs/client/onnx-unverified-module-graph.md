# An exported module's graph gives other scores than `predict`

- **Found by:** an independent model tester.
- **Symptom:** With `rows // 0.5` in a trained module, 29,979 of 30,000 ONNX scores differed, by up to 1.2. With
  `LogSigmoid`, 1,022 differed by over 1e-5. With a float64 output and a lookup column, ONNX Runtime refused the file.
  Each export exited with 0. Release 0.3.0 does the same.
- **Cause:** The export compares the graph with the module only if a view is modified in place. PyTorch's exporter
  truncates a floor division, ONNX Runtime's `Sigmoid` has an absolute error, and the module's output is not cast to float32.
- **Fix:** The graph casts the module's output to float32, so a float64 module's scores change their type. Test: `tests/client/onnx/test_verification.py`.
- **Second fix:** The trace replaces `//` and `LogSigmoid` by exact equivalents. Every module's graph then runs on 2,048 rows that are
  generated from the feature spec, one of them alone, and must give the scores of `predict`. This replaces the check of modified views.
  It runs in ONNX Runtime, which the `torch` extra now installs. ONNX's reference evaluator was tried, but lacks the runtime's approximations and
  fails on pooling.
- **Test:** `tests/client/onnx/test_verification.py`.
- **Cost:** A module whose score depends on other rows of its batch is refused.
- **Limits:** An operation that affects no generated row passes. The graph is float32, so the check allows 1e-5 or four times the module's
  own float32 error, whichever is larger.
- **Result:** After `simulate` and `export`, none of 210,000 scores differed by over 1e-5, for a module with `//` and `LogSigmoid` and for the example's.
  Nine other trained modules (recurrent, convolutional, attention and dense) all exported. One had 2 of 4,000 scores beyond 1e-5, at 1.1e-5.
- **Still open:** that rounding (`tests/known_issues/test_float32_limits.py`). Casting the operands of each `MatMul` and `Gemm` to float64
  failed: it lowered the first two modules' largest error from 9.5e-6 only to 1.9e-6 and 7.9e-6, and ONNX Runtime 1.32 crashed
  while loading a graph with attention.
