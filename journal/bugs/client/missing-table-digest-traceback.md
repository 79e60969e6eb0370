# The digest of a missing table gives a traceback

- **Found by:** an independent model tester.
- **Symptom:** `job submit` ended with `ValueError: commonpath() arg is an empty sequence` if its table was deleted during the
  submission, or before a `--request-id` was repeated. It started no job.
- **Cause:** `_compute_table_digest` does not handle a source without files.
- **Fix:** It raises the reader's error for a missing table. No cost.
- **Test:** `test_repeated_request_names_its_missing_table`.
