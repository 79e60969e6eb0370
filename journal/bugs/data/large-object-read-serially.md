# A large Parquet object was read one range at a time

- **Found by:** an independent model tester of the fix in
  [staged-job-keeps-read-error.md](../member/staged-job-keeps-read-error.md).
- **Symptom:** Sampling an object above 128 MiB took 7 to 10 times as long as in 0.5.0.
- **Cause:** A Python wrapper retries each range and classifies its error. Arrow holds a lock during each read of a
  Python file, so the columns' requests no longer overlapped.
- **Fix:** The Parquet reader uses Arrow's own S3 file. After an error it resumes at the same row with the wrapper, so
  retries and errors are unchanged.
- **Test:** `test_columns_of_a_large_object_are_read_concurrently` and `test_read_resumes_at_the_row_of_a_failed_range`
  in `tests/data/storage/test_source_contract.py`.
- **Cost:** After a failed range, the rest of that read is serial. A damaged row group is read twice.

Seconds of `load_member_rows` for 20,000 legitimate rows, from SeaweedFS behind a proxy that adds 30 ms to each request.
These are single runs on a shared machine.

| Object | 0.5.0 | Before | After |
|---|---|---|---|
| 217 MB, 30 features | 2.2 and 2.3 | 15.7 | 2.4 |
| 223 MB, 150 features | 3.0 and 3.0 | 29.5 | 4.2 |
