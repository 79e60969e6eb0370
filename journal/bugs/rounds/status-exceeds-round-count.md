# A job's status counts more rounds than its total

**Found by** an independent model tester. 0.3.0 repeats no round.

**Symptom.** After a repeated round, `job status` and `job report` print `finished, 4 of 3 rounds`, and the progress shows `round 4/2`.

**Cause.** `Job.round_count` is the limit at submission, and repeated rounds do not raise it.

**Fix.** A repeated round [is no longer a version](closed-sums-shorten-a-job.md).

**Test.** `tests/rounds/leader/test_job_leader.py`.
