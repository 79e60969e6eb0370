# The order of a table's rows made a column look new

- **Found by:** an independent model tester of the fix.
- **Symptom:** a quarter of the legitimate rows of every day had a required column. Jobs were refused with `only some
  held-out rows have the column` if those rows, or the fraud rows, came last in the table. Release 0.5.0 promoted them.
- **Cause:** [the check for new columns](../training/new-column-with-late-labels.md) took the last 512 rows of the newest
  day in the table's order.
- **Fix:** the rows' hashes order that day, so the sample is uniform.
- **Test:** `test_sorted_table_has_no_recent_column`.
