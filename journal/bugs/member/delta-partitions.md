# A part of a Delta table was read with its deleted rows

- **Found by:** An independent model tester.
- **Symptom:** A partition, a glob, or Iceberg's `data/` gave each updated row twice.
- **Cause:** Only the listed directories were searched for the table's marker.
- **Fix:** The ancestors of each file's real path are searched, which also covers links and single files.
- **Test:** `test_part_of_a_table_that_keeps_deleted_rows_is_refused`.
- **Cost:** Not measured.
