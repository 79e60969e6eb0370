# An exported module's graph gives other scores than `predict`

- **Found by:** an independent model tester.
- **Symptom:** With `rows // 0.5` in a trained module, 29,979 of 30,000 ONNX scores differed, by up to 1.2. With
  `LogSigmoid`, 1,022 differed by over 1e-5. With a float64 output and a lookup column, ONNX Runtime refused the file.
  Each export exited with 0. Release 0.3.0 does the same.
- **Cause:** The export compares the graph with the module only if a view is modified in place. PyTorch's exporter
  truncates a floor division, ONNX Runtime's `Sigmoid` has an absolute error, and the module's output is not cast to float32.
- **Fix:** The graph casts the module's output to float32, so a float64 module's scores change their type. Test: `tests/client/test_onnx_output_type.py`.
- **Still open:** the other two, in `tests/known_issues/test_onnx_agreement.py`. Comparing every graph with its module is untried; it must not
  refuse a correct graph that ONNX's reference evaluator cannot run.
