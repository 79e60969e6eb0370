# `fedauc status` and `job report` hid why a job waited

- **Found by:** an independent model tester, with three of six members stopped or without consent.
- **Symptoms:** while an evaluation had no quorum, `fedauc status` showed only the previous job, as finished. While a training job had none and another was queued, it showed only
  the queued one. The manual tells an operator to look up that command's reason. `job report` gave the stopped members as `pending`, which means "not overdue".
- **Causes:** the command described only the newest training job of any model. A report comes from the log, and only the leader's memory has the members that an open round lacks.
- **Fixes:** `status` also describes each model's running job, and `--json` has `running_jobs`. For a running job, the client marks the overdue members without an update as `missing`.
- **Cost:** one more request for each running job.
- **Test:** `tests/coordinator/jobs/test_waiting_jobs.py`.
- **An independent check:** on a cluster with four of six members killed, both commands named those four for a waiting evaluation.
