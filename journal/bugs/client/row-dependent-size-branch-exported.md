# A branch on a row-dependent size was exported to ONNX

> Superseded in whole or in part by [One text matcher for ONNX and predict, and `torch.export`](../../decisions/onnx-text-and-modules.md).

- **Found by** an independent model tester. With `if indexes.shape[0] > 0` on a scripted function's `nonzero`, `export` succeeded.
  The graph differed from `predict` for 58 of 12,800 rows, by up to 1.3. No generated row took the branch.
- **Cause:** `ForwardPass` did not see the operators in TorchScript. It also missed `rows[:count]`, `topk(count)`, `one_hot` without `num_classes`, and operator overloads.
- **Not fixed.**
- **Test:** `tests/known_issues/test_module_sizes.py`.
- **Not adopted:** `experiments/onnx_dispatch_inspection.patch` passes these cases. It refuses one more valid module, misses reads through DLPack, and had no independent check.
