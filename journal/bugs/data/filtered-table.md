# A held-out table that was filtered by a column passed

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** `benchmarks.quality.promotion_faults`.
- **Symptom:** a table with only the upper half of one column's values had no fault, and a cold start on it could lose 0.01 AUC.
- **Cause:** such a filter gives a Kolmogorov-Smirnov distance of 0.5. A fault needs 0.6, because ordinary drift reaches less.
- **Fix:** a filter empties one end of the range and keeps the other, but a drift moves both. It is a fault if 6 of the promoted table's 16 quantiles lie
  beyond the new table's extreme one, and the other end has not moved. Columns of up to 366 values are exempt, because they may be calendar columns.
- **Tests:** `test_table_that_was_filtered_by_a_column_is_refused` and `test_drifting_counter_is_not_taken_for_a_filter`.
- **Cost:** no refusal in 30 ordered pairs of six days of the month data, or in 180 pairs of quarters of 15 public and synthetic tables.
  The quarters of `diamonds` have different price ranges, and 3 of their 12 pairs were refused. One `promote` accepts an intended filter.
- **Open:** a filter that removes under a third of the rows, or uses a column of few values (`tests/known_issues/test_promotion.py`).
  A smaller filter is also what a changed minimum amount gives, and the present limit already refuses such tables of `diamonds`. A lower limit was not tried.
