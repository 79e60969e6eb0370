# Delta files were selected by the text of their paths

- **Found by:** an independent model tester.
- **Symptom:** `payments/region=New York` gave 1,000 of 2,000 rows, because Spark and deltalake spell that directory
  differently. A timestamp partition had no files. A table without rows was an error, and so was a key with `%` or `#`.
- **Cause:** The log's files were put into a directory tree, and the glob ran on that tree. The table's name was passed
  as a URL without encoding.
- **Fix:** `select_delta_files` compares each `column=pattern` with the log's typed values, in any order. The tree is
  gone. Files keep their names, so caches and notes of trained files stay valid. An empty table is no longer an absent
  source.
- **Rejected:** Accepting every spelling that a stored directory has. A writer may name a directory in local time, and
  then two values share a spelling.
- **Test:** `test_delta_partition_values_alone_select_the_rows` in `tests/data/storage/test_source_contract.py` has
  seven column types in four layouts. Three further tests follow it.
- **Cost:** None.
- **Regression:** A second tester found that `txn_day=1` selected by the column `txn day` if a table had both, because the
  fix compared only normalized names. An exact name now comes first (`test_delta_partition_filter_prefers_the_exact_column_name`).
