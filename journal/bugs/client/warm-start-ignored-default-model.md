# A warm start ignored a `[model]` table that equals the defaults

- **Found by** an independent model tester.
- **Symptom.** With `unit_count = 40` in the job file and a parent of 4 units, the job trained 4 units. Any other value was refused.
- **Cause.** After decoding, a default looked like an absent key.
- **Fix.** `load_job_spec` returns a subclass for such a file, and the client refuses it like any other table that differs from the parent's.
  `job check` refused none of them before, and now refuses all. In Python, `model=ModelSettings()` is the argument's default, and still means the parent's.
- **Rejected.** A field in `JobSpec` would change the digests of stored requests. A sentinel default would lose its identity in a copy of the spec.
- **Test.** `tests/client/jobs/test_submission.py`. Without the fix, no `JobFileError` is raised.
- **Cost.** Such a job file must lose its `[model]` table.
