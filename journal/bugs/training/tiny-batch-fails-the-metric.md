# A tiny batch fails a job with a `LinAlgError`

- **Found by:** an independent model tester.
- **Symptom:** with `negative_batch_rows = 1` and `sum_noise = 4`, a job failed with "Matrix is not positive definite". On `bank_pilot`, 3
  of 3 seeds did.
- **Cause:** the metric's damping is the sampling rate, here about 1e-6. That is below the rounding error of a float32 covariance, which
  indicator inputs make singular.
- **Fix:** the damping is at least 2e-6 of the block's trace.
- **Cost:** none at ordinary sampling rates, which exceed that limit.
- **Test:** `test_metric_of_dependent_inputs_is_invertible_with_any_damping`.
