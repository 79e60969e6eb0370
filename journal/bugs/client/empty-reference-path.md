# An empty `reference` uploads the working directory's tables

- **Found by:** an independent model tester.
- **Symptom:** With `reference = ""`, `job submit` trained on 20,000 rows of a file in the working directory, and exited
  with 0. `job report` had no digest of that file. Release 0.3.0 does the same.
- **Cause:** `read_holdout` tests `reference is not None`, and `Path("")` is the working directory. The job file's path
  resolution and the table digests treat the empty string as absent.
- **Fix:** `read_job_holdout` treats it as absent too. No cost.
- **Test:** `tests/client/jobs/test_submission.py`.
