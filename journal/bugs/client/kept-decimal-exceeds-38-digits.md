# A kept decimal column exceeds 38 digits beside an integer column

- **Found by:** an independent model tester.
- **Symptom:** For DECIMAL(38,20) beside int32, `predict --keep-column` wrote DECIMAL(40,20). Polars refuses that file, and
  DuckDB reads the column as a double.
- **Cause:** `_unify_types` reserves 20 digits for every integer type. The earlier type was DECIMAL(38,20).
- **Fix:** Each integer type counts with its own digits. If the common type would still exceed 38 digits, as for two decimal
  types of different scales, the column is text.
- **Test:** `tests/client/scoring/test_kept_types.py`.
