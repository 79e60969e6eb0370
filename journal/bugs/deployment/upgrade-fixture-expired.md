# Two upgrade tests failed once their fixture was six hours old

- **Found by:** the test suite.
- **Symptom:** The running job of the 0.3.0 fixture failed with `version 19 was not committed within
  round_deadline_seconds=21600`.
- **Cause:** The tests were wrong: the fixture's age counted as an outage, which must fail a job.
- **Fix:** A fixture's replicas start with a wall clock ten minutes after its last version. No assertion changed.
- **Test:** `tests/upgrade/test_daily_deployments.py`.
- **Review:** Another model read the change. The fixtures' certificates last until 2126.
- **Cost:** None.
