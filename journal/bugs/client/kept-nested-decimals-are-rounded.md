# Kept nested decimals are rounded beside a float field

- **Found by:** an independent model tester.
- **Symptom:** A struct's field was DECIMAL(18,0) in one file and float64 in another. `predict --keep-column` changed 937 of
  1,000 IDs, and exited with 0.
- **Cause:** `_unify_types` checks only the top-level types, but Arrow also promotes nested ones.
- **Fix:** Every decimal, at any depth, must remain one in the common type. Otherwise a nested column is refused, with its name.
- **Test:** `tests/client/scoring/test_kept_types.py`.
