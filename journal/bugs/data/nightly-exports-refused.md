# New rows of a nightly run are refused if their IDs restart

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

- **Found by:** an independent model tester. A regression of 6e5cabe. 0.3.0 accepts them.
- **Symptom:** daily tables were sorted by card, with IDs from 1 and distinct timestamps from a run that starts at 02:00. The second day's warm start failed.
- **Cause:** `_has_new_timestamps` compares only each ID's minute within the quarter hour, which a scheduled run repeats.
- **Fix:** An ID's timestamp is also new if it is over 14 hours outside the stored period. Changed rows with serial IDs and shifted dates are therefore missed again.
- **Test:** `test_new_rows_with_restarting_ids_from_a_nightly_run_are_accepted` in `tests/data/test_daily_exports.py`.
