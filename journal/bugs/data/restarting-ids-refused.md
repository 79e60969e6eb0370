# New rows with restarting IDs are refused in a sorted table

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by** an independent model tester, on a real cluster. Two tables of 20,000 rows share no row. Each has five rows per card,
  in card order, and numbers them anew. `evaluate` with a version number refuses the second table, and a warm start on it fails.
  0.3.0 accepts it, as does this release if each table has its own IDs. Either of these conditions suffices:
  - Timestamps recur in other rows: `transaction_time` is a time of day beside `transaction_date`, or the tables' periods overlap.
    With a time of day, two daily samples of 1,000,000 rows in time order were refused too.
  - The numbers start at `TX00000001` or at 1,001.
- **Cause.** `_match_cell_bits` discards the agreement of sorted columns only [with row numbers and new timestamps](time-sorted-sample-refused.md).
  `_has_new_timestamps` is false if 4 of the 256 sampled timestamps occur in any row, whatever its ID.
  `has_row_numbers` recognizes only the integers 1 to 16.
- **Fix.** A shared row keeps its pair of ID and timestamp, so the log stores one hash bit of each sampled pair (`minute_bits`).
  The bit depends only on the minute within the quarter hour, which another format or time zone preserves.
  Sorted columns are discarded if the IDs [look like a counter](permanent-ids-taken-for-restarting.md), and over 1/32 of the bits or [dates](nightly-exports-refused.md) differ.
  If IDs have several rows each, one row agrees by chance, so no timestamp may recur.
- **Test.** `tests/data/test_restarting_ids.py`.
- **Cost.** 32 bytes per table. Changed rows are missed if every unsorted column with many values and the times change at once.
  That now also holds for IDs from another round number than 1.
- **Still open,** in `tests/known_issues/test_ids_from_one.py`: that cost, and new rows without timestamps. Neither has a fix: a table with the same IDs and sorted columns,
  and other values in all the rest, can be either a new sample or a recomputed one.
  Proof: let A be the old table. Draw B with A's IDs and sorted columns, and independent other columns. One history exports new transactions as B; another recomputes A's rows to B.
  The trainer gets the same A and B in both, and must accept the first and refuse the second. Only the labels of equal IDs make one history likelier, and late labels change those too.
