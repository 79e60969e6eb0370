# A module without a derivative fails with a bare RuntimeError

- **Found by:** an independent model tester.
- **Symptom:** With `//` on trainable units, `simulate` failed with a `RuntimeError` that did not name the module setting.
- **Cause:** PyTorch has no derivative for `floor_divide`, and errors of the backward pass were not converted.
- **Fix:** They are a `ModelError` that names `model.module`. For `//`, it also names `torch.div` with `rounding_mode="floor"`, whose derivative is 0.
- **Test:** `test_operation_without_a_derivative_raises_a_model_error` in `tests/algorithms/test_torch_model.py`.
