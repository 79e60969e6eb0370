# One bit of a Parquet footer aborted a member

- **Found by:** An independent model tester.
- **Symptom:** SIGABRT at every start, without a file's name.
- **Cause:** `RowGroupMetaData.column` does not translate a C++ exception.
- **Fix:** The reader no longer looks up encodings. It reads text as a dictionary, and continues with plain text where
  that fails. The test then found flipped bits that lost rows without an error, so the row counts of the file, its row
  groups and its batches must now agree.
- **Test:** `test_damaged_footer_neither_ends_the_process_nor_loses_rows`.
- **Cost:** Not measured.
