# Serial IDs from 1 hide changed rows in a sorted table

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by** an independent model tester.
- **Symptom.** A cumulative table in time order gained a day, and its only continuous column changed its unit. Each row kept its
  `transaction_id` and `created_at`. `evaluate` with a version number measured all 60,000 rows, of which about 20,000 had trained the model.
  After a change by 2%, a warm start was promoted too. With IDs from 1,000,001, both are refused.
- **Cause.** `has_row_numbers` is true for any ID from 1 to 16, so also for a permanent serial number. Since
  [the fix for daily samples](time-sorted-sample-refused.md), `_match_cell_bits` then discards the agreement of `hour` and `local_hour`.
- **Fix.** The sorted columns are discarded only if the table also has a timestamp whose sampled values do not recur.
- **Test.** `test_version_refuses_changed_rows_with_serial_ids_in_time_order`.
- **Second fix.** Such rows were still measured if their timestamps had another format or zone. Timestamps are now
  [compared per ID, by their minute](restarting-ids-refused.md): `test_version_refuses_changed_rows_with_converted_timestamps`.
