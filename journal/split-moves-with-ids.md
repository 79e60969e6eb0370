# Frequent rows trade parts when a table loses its IDs

- **Found by:** an independent split tester.
- **Symptom:** the required features were `channel` and `hour`. `evaluate` gave 0.650 on the job's table, and 0.701 on the same rows without `transaction_id`.
  Renamed or renumbered IDs, 14% duplicate rows, or 12% new rows without an ID gave 0.691 to 0.706. A `reference` table without the ID trained on
  all copies of the report rows: the job recorded 0.713, and had 0.667 on new rows. 0.3.0 measures no trained row in these cases.
- **Cause:** `separate_equal_rows` chooses between IDs and positions anew for each table. Nothing checks that it chose as for the earlier table, or for `reference`.
- **Fix:** a job divides by position if only one of its tables has the ID (`tests/data/test_reference_ids.py`). The rest is open.
  To try: count distinct IDs without duplicate rows, and refuse a shared table whose IDs are missing or new. Division by ID stays, because positions change in every moving window.
- **Test:** `tests/known_issues/test_id_divided_rows.py`.
