# ONNX export froze a module's branches and row count

> Superseded in whole or in part by [One text matcher for ONNX and predict, and `torch.export`](../../decisions/onnx-text-and-modules.md).

- **Found by** an independent model tester: with `if mask.any()`, 5,279 of 10,000 scores differed, and `export` exited with 0.
- **Cause:** the module was traced on two rows of zeros, and nothing checked the trace.
- **Fix:** a `TracerWarning` from the module's code is an error with its line. Sample rows would miss a rare branch.
  Traces of 2 and 3 rows must also be equal: with `Unflatten` before attention, PyTorch fixed the row count without a warning.
- **Failed:** the warning filter `error`, which becomes a `SystemError` inside the tracer.
- **Tests:** `test_export_refuses_*` in `tests/client/test_modules.py`.
- **Cost:** two traces. A harmless `assert` on a shape is refused too.
