# The dashboard treated an evaluation as a training job

- **Found by:** an independent model tester.
- **Symptom:** A finished evaluation's page had no result, and listed every member as `pending`. An evaluation without a
  quorum raised no banner, and left `fedauc_job_waiting` at 0. A result with the warning about ceilings looked like any
  other. Evaluating an old version replaced the promoted version's point of that day. A single day's point was invisible.
- **Cause:** The page built a training report for every job, and replicas exchanged only the status of each model's newest
  training job. A point had only its day as a key, and lacked the warning and the member count.
- **Fix:** The page reads the committed result. Replicas also exchange a running evaluation's status, which sets the
  banner and the gauges of waiting. A point's key is its day and whether its version was promoted at the submission.
  `EvaluationSummary` has the warning and the member count. It is derived from the log, so earlier results get them too.
- **Rejected:** Letting `newest_job_id` include evaluations. The next morning's evaluation would clear
  `fedauc_job_state{state="failed"}`. Comparing with today's promoted version would take all earlier days off the line.
- **Cost:** The state's schema changed, so each replica replays its log once.
- **Test:** `test_evaluation_pages.py`, `test_view.py` and `test_server.py` in `tests/coordinator/dashboard`.
