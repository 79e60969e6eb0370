# A `reference` file without an ignored column's values trains on report rows

- **Found by:** an independent split tester. 0.3.0 has it too.
- **Symptom:** an ignored column was empty or absent in the file of `reference` that overlapped the held-out table.
  613 fraud rows trained in place of 311, and the job was promoted.
- **Cause:** `read_holdout` compares only the two tables' column names, so it inherits a rule under which a row and its copy have different hashes.
- **Fix:** With `reference` and the default fraction of 0, a job hashes only required features. A larger fraction is still open (`tests/known_issues/test_inherited_rules.py`):
  another rule would halve its reports.
- **Test:** `test_reference_file_without_ignored_values_trains_on_no_report_row` in `tests/data/test_daily_exports.py`.
