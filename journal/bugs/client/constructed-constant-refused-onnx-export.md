# A constant created in `forward` refused the ONNX export

> Superseded in whole or in part by [One text matcher for ONNX and predict, and `torch.export`](../../decisions/onnx-text-and-modules.md).

- **Found by** an independent model tester. A module with a width check and a column mask from `torch.from_numpy` trained, but `export`
  said that its code depends on the rows. So did one with `torch.as_tensor(rows)`. 0.3.0 exported both.
- **Cause:** `from_numpy` and `FloatTensor` bypass `TorchFunctionMode`, so their results had an unknown origin. `as_tensor` of a tensor counted as a read.
- **Not fixed.**
- **Test:** `tests/known_issues/test_module_sizes.py`.
- **Not adopted:** `experiments/onnx_dispatch_inspection.patch` passes these cases. It refuses one more valid module, misses reads through DLPack, and had no independent check.
