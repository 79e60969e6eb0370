# `status` failed, and job reports stated what the log does not show

**Found by** independent model testers of the log and of the daily workflow.

| Symptom | Cause | Fix |
|---|---|---|
| With a damaged entry in the newest job, `status` printed nothing and exited with 1 after 30 s | It read the job's report before it printed anything | After 10 s it prints the replicas, and the error that names the entry |
| A job that failed in its first round listed every member as missing | No member had a committed update | `pending` members are left out |
| Its report said "With 0 reference fraud rows" | Only a version records that count | A job without a version states no margin |
| A member that was revoked during a job was "too slow or disconnected" | The report ignored revocations | The job lists its `revoked_members` |

**Tests.** `tests/cli/test_status.py` and `tests/coordinator/api/test_job_reports.py`.

**Cost.** None in training. The JSON of `status` has `job_error`.
