# The signature's probe left a module's domain

- **Found by:** an independent model tester.
- **Symptom:** a stored module with a scale parameter was refused after the upgrade. With `sqrt(parameter)`, every probe
  score was NaN, so random NumPy buffers passed.
- **Cause:** the probe's weights were normal values, and NaN became 0.
- **Fix:** the probe falls back to weights and rows from 0 to 1. If those fail too, two instances are compared at the
  initial weights.
- **Test:** `tests/client/test_modules.py`.
- **Cost:** in the last case, the signature has no scores, so it misses a revision with the same shapes.
