# A `reference` file without an ignored column's values trains on report rows

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester. 0.3.0 has it too.
- **Symptom:** an ignored column was empty or absent in the file of `reference` that overlapped the held-out table.
  613 fraud rows trained in place of 311, and the job was promoted.
- **Cause:** `read_holdout` compares only the two tables' column names, so it inherits a rule under which a row and its copy have different hashes.
- **Fix:** With `reference` and the default fraction of 0, a job hashes only required features. With a larger fraction, another rule would halve the reports,
  so `_match_copies` finds the copies by their required features and ID, and gives them their held-out rows' hashes.
- **Cost:** both tables are hashed once more in such a job (not measured). Without an ID, only rows with unique required features are found.
- **Tests:** `test_reference_file_without_ignored_values_trains_on_no_report_row` and `test_copies_without_an_ignored_columns_values_match_with_a_positive_fraction` in `tests/data/test_daily_exports.py`.
