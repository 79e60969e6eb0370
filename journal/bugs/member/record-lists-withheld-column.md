# A member's record lists a withheld column

- **Found by:** an independent model tester.
- **Symptom:** `columns` in a `report` line of `records/` is the same with and without consent to an optional column, as in 0.3.0.
  The line's `consent` finding is right, and the report has no statistic of that column.
- **Cause:** `DataLoader.load_rows` puts `spec.column_names` in `CheckedRows.columns`, which only the record uses.
- **Fix:** That list omits `withheld_columns`, at no cost.
- **Test:** `tests/member/test_member_state.py`.
