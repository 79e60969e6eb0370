# New rows are refused if their restarting IDs have an early gap

- **Found by:** an independent split tester.
- **Symptom:** daily tables in card order had IDs from `TX00001`, and a filter removed 5% of the rows. The warm start refused the next day's new rows. 0.3.0 accepts them.
- **Cause:** `starts_with_counter` requires 16 consecutive IDs, and `has_row_numbers` matches no prefix.
- **Fix:** open.
- **Test:** `tests/known_issues/test_id_divided_rows.py`.
