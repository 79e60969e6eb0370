# A sparse declared column refused every job

- **Found by:** an independent model tester of the fix.
- **Symptom:** 0.2% of the rows had a `referrer_id` from `features.categorical`. Each job after the first was refused
  with `no longer usable: identifier`, also after `fedauc promote`. Release 0.5.0 promoted them.
- **Cause:** a sample with under two values counted as a change, so the check inferred the column's type again. Since
  [the fix for emptied columns](emptied-sparse-column.md), that verdict was a fault however few values the column had.
- **Fix:** without a shift, such a sample leads only to the verdicts `no values` and `constant`.
- **Test:** `test_unchanged_sparse_column_keeps_its_declared_type`.
