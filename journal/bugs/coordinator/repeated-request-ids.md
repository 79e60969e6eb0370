# A repeated request ID, or a concurrent promotion, failed a submission

**Found by** an independent model tester of the daily workflow, an upgrade trial and a fault campaign.

| Symptom | Cause | Fix |
|---|---|---|
| A repeated ID gave "column is missing" once a later model had a new column | The client read the table against today's promoted model before the leader saw the ID | It looks the ID up first, which needs only the digests |
| An ID that had finished under 0.2.0 was refused for "other settings" | The digest covers the defaults. Two keys were added since, and the default objective changed | The digest is computed in the job's record format |
| A `promote` during `job submit` refused the submission | The request holds the promoted model's scores | The client prepares the job again |

A job of 0.1.0 stored no digest of its tables, so its ID is still refused. A job file that names today's default objective
counts as one without that key, when it is compared with a job of 0.2.0.

**Tests.** `tests/coordinator/jobs/test_lifecycle.py` and `tests/upgrade/test_daily_deployments.py`. The latter also fails if a new
key or default changes the digest of a released job.

**Cost.** One read of the job list per submission with an ID; not measured.
