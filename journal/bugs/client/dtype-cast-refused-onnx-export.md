# A dtype cast beside a size check prevented the ONNX export

> Superseded in whole or in part by [One text matcher for ONNX and predict, and `torch.export`](../../decisions/onnx-text-and-modules.md).

- **Found by** an independent model tester. After the upgrade from 0.3.0, `export` refused modules whose graphs 0.3.0 had written
  within 1e-6 of `predict`. They called `rows.float()`, and had an `nn.GRU` or an assertion on `rows.shape[1]`.
- **Cause:** `ForwardPass` strips the underscores from function names, so the casts `Tensor.float`, `.int` and `.bool` count as
  `__float__`, `__int__` and `__bool__`, which read values. The size check's `TracerWarning` then becomes an error.
  So it does after `new_tensor(2.0)`, `len` of a parameter, or indexing with a constant mask, which do not depend on the rows.
- **Fix:** The three casts read no values, and only operands that derive from the rows count. Once the rows are written into
  another tensor, all operands count, because its aliases are unknown.
- **Cost:** The inspection keeps its one forward pass's intermediate tensors.
- **Test:** `tests/client/test_modules.py`.
