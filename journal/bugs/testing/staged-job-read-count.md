# A test of staged jobs counted a confirming read

- **Found by** the test suite, in one of three runs, while other test runs used the same temporary directory.
- **Symptom.** `test_outdated_staged_job_is_prepared_again` saw two reads of the table, and expects one.
- **Cause.** A submission reads its table again if a directory above it and that directory's parent have both changed, because that may be a rename. Other processes' temporary files have the same effect.
  That is the only second read in the code; I did not reproduce the timing.
- **A first fix** replaced `may_have_renamed_directory` with a constant in that module's tests. An independent model tester found that **less strict than before**:
  with that function changed to return True, every submission read its table twice, and this module and `tests/client/jobs/test_upload.py` still passed.
- **Fix.** The tests run the real function, and hide only the times of the directories that other processes share. The same change of the function now fails 8 of the module's 9 tests.
  Another independent model tester repeated that change, and found the fixture as strict as the tests before the first fix.
