# A new daily sample in time order is refused

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by** an independent model tester of [unchanged-tables-refused.md](unchanged-tables-refused.md), which did not cause it.
- **Symptom.** Each day's table had 1,000,000 new rows in time order, an `id` from 1, `created_at`, `hour` and `local_hour`.
  `evaluate` with a version number refused 4 of 14 days, and a warm start on such a day failed. 0.3.0 runs it.
- **Cause.** With equal row counts, a row number has nearly the same hour on each day. If all 256 sampled IDs agree in both
  hour columns, `_match_cell_bits` takes the rows for shared ones. It checks neither for row numbers nor for sorted columns.
- **Fix.** With row numbers and [new timestamps](serial-ids-hide-changed-rows.md), one of the agreeing columns must be unsorted, as `_match_shortened_cell_bits` requires. This also accepts new rows
  in a table that is sorted by card.
- **Tests.** `test_row_numbers_need_an_unsorted_column_to_show_shared_rows`, `test_version_accepts_new_rows_with_row_numbers_in_card_order`.
- **Cost.** Row numbers no longer show shared rows in which the timestamp and every unsorted column have changed.
