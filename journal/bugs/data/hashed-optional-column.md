# A burst makes the split depend on an optional column

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester. A regression of 489690d. 0.3.0 has only the last symptom.
- **Symptom:** 200 fraud rows equalled one legitimate row in the required columns. When an optional column was then filled a day late,
  or left the table, the warm start failed. If only one day of 30 was filled, or the required columns were coarse, trained rows were measured.
  Copies of report rows trained from a `reference` table that lacked the optional values.
  On the day after a burst, late labels or another row order also failed the warm start.
- **Cause:** `refine_rule` hashes the optional columns in all rows, and `select_rule` keeps that rule for every later job.
- **Fix:** The refinement was undone. The [ID divides frequent rows](split-by-position-of-unequal-rows.md) instead.
- **Test:** `test_filling_an_optional_column_after_a_burst_moves_no_row` in `tests/data/test_daily_exports.py`.
