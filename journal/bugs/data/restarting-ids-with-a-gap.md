# New rows are refused if their restarting IDs have an early gap

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester.
- **Symptom:** daily tables in card order had IDs from `TX00001`, and a filter removed 5% of the rows. The warm start refused the next day's new rows. 0.3.0 accepts them.
- **Cause:** `starts_with_counter` requires 16 consecutive IDs, and `has_row_numbers` matches no prefix.
- **Fix:** the first 16 IDs, or the last 16 in reverse, may rise in steps of up to 16.
- **Cost:** such IDs share the [limit of other counters](restarting-ids-refused.md).
- **Test:** `test_version_accepts_new_rows_whose_ids_have_gaps` in `tests/data/test_restarting_ids.py`.
