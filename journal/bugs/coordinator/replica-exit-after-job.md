# `simulate` passed although a replica had crashed

- **Found by:** An independent model reviewer.
- **Symptom:** A follower that died during the audit's rollback left the exit status at 0.
- **Cause:** Recovery was checked only before the promotions, and their error was suppressed. By reading, an error that
  arrived as the job finished was ignored too.
- **Fix:** Recovery is checked again after the promotions, and both errors are violations.
- **Test:** `test_replica_that_exits_after_the_job_fails_the_run`.
- **Cost:** One more status request.
