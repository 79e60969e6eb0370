# New rows of a nightly run are refused if their IDs restart

- **Found by:** an independent split tester. Open; a regression of 6e5cabe. 0.3.0 accepts them.
- **Symptom:** daily tables were sorted by card, with IDs from 1 and distinct timestamps from a run that starts at 02:00. The second day's warm start failed.
- **Cause:** `_has_new_timestamps` compares only each ID's minute within the quarter hour, which a scheduled run repeats.
- **Fix to try:** also store a bit of the seconds, and use it if both tables have seconds.
- **Test:** `test_new_rows_with_restarting_ids_from_a_nightly_run_are_accepted` in `tests/known_issues/test_daily_exports.py`.
