# ONNX export refused a right trace and wrote wrong ones

> Superseded in whole or in part by [One text matcher for ONNX and predict, and `torch.export`](../../decisions/onnx-text-and-modules.md).

- **Found by:** an independent model tester.
- **Symptom:** `math.sqrt(x.size(-1))` was refused. An in-place ReLU on a view gave a wrong graph without an error, and
  a loop over blocks of rows was not refused.
- **Cause:** the tracer warns alike about sizes and values, and not at all about the other two.
- **Fix:** an eager pass tells whether Python reads values. The graphs of 2 and 4,099 rows must be equal. If a view is
  modified, ONNX's reference evaluator must reproduce 256 scores.
- **Test:** `tests/client/test_modules.py`.
- **Cost:** a larger trace; time not measured.
