# A zero-initialized or unused layer hung its job

- **Found by** an independent model tester: round 1 never ended, and each member logged a gradient norm of NaN.
- **Cause:** a tensor without a gradient got metric factors of 1e-10. Their inverses overflowed the float32 norm in a finite difference.
  A tiny gradient did not overflow, but left the other tensors no share of the difference, so row norms were wrong.
- **Fix:** a matrix's variance per weight is at least 1e-4 of the model's (`MIN_VARIANCE_RATIO`), and the norm is in float64.
- **Test:** `test_row_norms_are_right_if_a_layer_has_no_gradient`.
- **Cost:** such a tensor gets that much sum noise. Others keep their factors.
