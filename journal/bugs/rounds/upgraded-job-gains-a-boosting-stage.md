# A job that runs during the upgrade exceeds its rounds

- **Found by:** an independent model tester.
- **Symptom:** a job of 0.4.0 that was past round 60 at the upgrade ended with "118 of 110 rounds", and a boosting stage that it had not
  requested.
- **Cause:** its settings lack `boosting_rounds`, which now selects an automatic stage after 60 network rounds.
- **Fix:** `decode_record` gives a job of format 3 `boosting_rounds = 0`.
- **Cost:** none.
- **Test:** `test_job_of_format_3_gets_no_boosting_stage`.
