# Files of 0 bytes disappeared without a finding

- **Found by:** An independent model tester.
- **Symptom:** Five truncated Parquet partitions cost a member 15,000 of 33,000 rows. A named pipe gave 0 scores.
- **Cause:** Any file of size 0 was a table without rows.
- **Fix:** A Parquet or compressed file of 0 bytes, a pipe and a device are errors. A plain CSV file of 0 bytes stays
  valid, because exports of no rows write one. A member reports a `volume`
  finding for any file that had rows in an earlier job and now has none.
- **Test:** `test_file_that_was_truncated_to_nothing_is_refused`, `test_named_pipe_is_refused`.
- **Cost:** A Parquet placeholder of 0 bytes is now refused.
