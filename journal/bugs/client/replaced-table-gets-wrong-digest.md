# A table that is replaced during a submission gets the wrong digest

**Found by** an independent model tester.

**Symptom.** An export renamed a new held-out table into place while `job submit` fitted the features of the old one.
The job's AUC was that of the old table, but the job recorded the new table's SHA-256. The same `--request-id` then
returned that job for the new table, which no job had read, and was refused for the old one.

**Cause.** `create_request` computes the digests from a second listing and read of the paths, after `read_job_holdout`.
Nothing compares the two reads.

**Fix.** The submission compares each file's path, inode, size and modification time before the first read and after the second, and fails if they differ.

**Test.** `tests/client/jobs/test_upload.py`.

**Cost.** Two more listings, of about 0.76 s each for 10,000 files. A table that changes during a submission must be submitted again, also after `touch` or an identical copy.
