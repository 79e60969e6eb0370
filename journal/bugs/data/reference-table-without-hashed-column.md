# A `reference` table without a hashed column trains on report rows

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester.
- **Symptom:** `reference` overlapped the held-out table, and lacked a column that the job ignored. Its copies of report rows trained:
  2,004 fraud rows in place of 1,000. The job was promoted with a recorded AUC of 0.721, and had 0.711 on new rows.
- **Cause:** `read_holdout` reads an inherited rule's columns from `reference` as optional, so every hash differs.
  The same happens if only the held-out table lacks a hashed column that is now optional.
- **Fix:** a job inherits no rule with a column that only one of its two tables has.
- **Cost:** with a `reference_fraction` above 0, that job's report has fewer rows.
- **Test:** `test_reference_table_without_a_hashed_column_trains_on_no_report_row`.
