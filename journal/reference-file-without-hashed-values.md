# A `reference` file without an ignored column's values trains on report rows

- **Found by:** an independent split tester. Open; 0.3.0 has it too.
- **Symptom:** an ignored column was empty or absent in the file of `reference` that overlapped the held-out table.
  613 fraud rows trained in place of 311, and the job was promoted.
- **Cause:** `read_holdout` compares only the two tables' column names, so it inherits a rule under which a row and its copy have different hashes.
- **Fix to try:** match copies by the job's own required features, or by transaction ID, whichever rule splits the table.
- **Test:** `test_reference_file_without_ignored_values_trains_on_no_report_row` in `tests/known_issues/test_daily_exports.py`.
