# A branch on a TorchScript result was exported to ONNX

> Superseded in whole or in part by [One text matcher for ONNX and predict, and `torch.export`](../../decisions/onnx-text-and-modules.md).

- **Found by** an independent model tester. With `if is_outlier.any()` on a scripted function's result, `export` succeeded.
  The graph differed from `predict` for 58 of 12,800 rows, by up to 1.1. No generated row took the branch.
- **Cause:** `ForwardPass` took each tensor of unknown origin for a constant. TorchScript, `vmap` and `torch.Tensor(rows)` return such tensors.
  It also missed a write through `buffer.view_as(rows)`.
- **Fix:** Only unmodified operands of an earlier pass, and results of constants alone, are constants.
- **Cost:** A second forward pass. Reading a constant that TorchScript computes refuses the export.
- **Test:** `tests/client/test_module_inspection.py`.
