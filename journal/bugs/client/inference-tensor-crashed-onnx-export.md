# An inference tensor crashed the ONNX export

> Superseded in whole or in part by [One text matcher for ONNX and predict, and `torch.export`](../../decisions/onnx-text-and-modules.md).

- **Found by** an independent model tester. A module with a width check and a `torch.inference_mode()` block trained, but `export`
  raised `RuntimeError: Inference tensors do not track version counter`. 0.3.0 exported it.
- **Cause:** `ForwardPass` read `_version` of every operand.
- **Fix:** An inference tensor never counts as a constant, so its version is not read. Reading its values in Python refuses the export.
- **Test:** `tests/client/test_module_inspection.py`.
