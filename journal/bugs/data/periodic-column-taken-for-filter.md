# A periodic column was taken for a filter

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester of [filtered-table.md](filtered-table.md).
- **Symptom:** with tables of the last two days, 2 of 6 clean daily jobs were not promoted, for a month's running total and for the cosine of the weekday.
- **Cause:** when a window moves over a periodic column, one end of the range disappears and the other stays. The column alone cannot tell that from a filter.
- **Fix:** the finding is a fault only if the promoted model's alert rate at some recorded threshold also changes by 5 percentage points.
  A filter harms a cold start through a column on which the scores depend.
- **Test:** `test_sliding_window_with_a_periodic_column_is_accepted`. The tests of filtered tables are unchanged.
- **Cost:** a filter that leaves the distribution of the scores unchanged is only reported. A periodic column with a strong effect on the scores can still be refused.

## The refused tables are no fair samples

A table of two days has the distribution of a week's table that was filtered by the periodic column, so no check of the table can separate them. Nor is a refusal wrong in general. Of the expected failure's seven windows,
four are refused. Their thresholds for 1% false positives give 3.8%, 15.6%, 0.9% and 0.4% over a whole week. So accepting them would promote two harmful thresholds for two harmless ones. One accepted window gives 9.7%, as did its predecessor.
