# A spreadsheet's dates silently ended the split by days

- **Found by:** 78 generated variants of one CSV export. The others gave the same result, a changed result where a value had changed, or an error with its cause.
- **Symptom:** With `01/03/2026`, `3/1/2026`, `1 Mar 2026` or `46082.03` as the timestamp, the table was split by IDs, without a message. Bursts then straddle the split, which
  [adds about .012 AUC and .12 recall](../../decisions/declared-row-identity.md) to the recorded figures.
- **Cause:** A row's hash may depend only on that row, so dates with two readings were no dates. Month names and day numbers were not read either.
- **Fix:** The split rule stores the order of day and month. It is the one that reads all cells, or else the one with the shorter range. A timestamp that stays unreadable gives a warning.
- **Test:** `test_dates_of_spreadsheets_select_the_same_days`, `test_timestamp_without_readable_days_gives_a_warning`.
- **Cost:** Month names must be English.
