# A test of staged jobs counted a confirming read

- **Found by** the test suite, in one of three runs, while other test runs used the same temporary directory.
- **Symptom.** `test_outdated_staged_job_is_prepared_again` saw two reads of the table, and expects one.
- **Cause.** A submission reads its table again if a directory above it and that directory's parent have both changed, because that may be a rename. Other processes' temporary files have the same effect.
  That is the only second read in the code; I did not reproduce the timing.
- **Fix.** That module's tests ignore the directories' times, and keep their assertions. `tests/client/jobs/test_upload.py` tests the second read. No independent tester has checked this change.
