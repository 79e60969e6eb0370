# A table that is replaced during a submission gets the wrong digest

**Found by** an independent model tester.

**Symptom.** An export renamed a new held-out table into place while `job submit` fitted the features of the old one.
The job's AUC was that of the old table, but the job recorded the new table's SHA-256. The same `--request-id` then
returned that job for the new table, which no job had read, and was refused for the old one.

**Cause.** `create_request` computes the digests from a second listing and read of the paths, after `read_job_holdout`.
Nothing compares the two reads.

**Fix.** Open. Compute the digests before the read too, or compare the files' identities and sizes, and start again if they differ.

**Test.** `tests/known_issues/test_replaced_holdout.py`, as an expected failure.
