# Random permanent IDs count as restarting if their timestamps differ

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester. A regression of 6e5cabe. 0.3.0 measures trained rows here too.
- **Symptom:** a table sorted by time kept its random IDs, and its only continuous column was recomputed. Its timestamps changed from Db2's format
  to ISO 8601, or a tenth of them were corrected. `evaluate` left out 0 of 9,103 trained rows, and a warm start recorded 0.733 in place of 0.714.
- **Cause:** `_match_cell_bits` no longer requires row numbers before it discards matching IDs. `_extract_minute` reads no time with dots
  or without separators, and `MAX_CHANGED_MINUTE_SHARE` is exceeded when about 6% of the timestamps differ.
- **Fix:** The IDs must be row numbers, or the first 16 must count up from a multiple of 1,000 or its successor.
- **Test:** `test_changed_rows_with_random_permanent_ids_are_refused` in `tests/data/test_daily_exports.py`.
