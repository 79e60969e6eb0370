# A trial that made progress delayed the daily job without a limit

- **Found by:** the review of the known issues. An independent model tester repeated it on real processes.
- **Symptom:** an analyst's trial with `rounds = 100000` kept the daily job queued until an operator cancelled it.
- **Cause:** only a trial without a recent version yielded.
- **Fix:** a trial also yields once a job that may promote has waited 30 minutes. At first only the leader measured that, so each failover started
  the wait again. Now each replica counts on its monotonic clock from when it applied the submission. One that has restarted since uses the wall clock,
  as for the round's deadline, so only there can a clock jump cancel a trial early.
- **Rejected:** a limit of under a minute, which the tester's script would need, because it waits 40 s. A trial of the main job takes about three
  minutes, and would rarely end. Suspending the trial would keep its work, but a job's versions are consecutive in every stored format.
- **Cost:** a trial that needs longer no longer runs to its end while the daily job waits. Its committed versions stay.
- **Left:** a queued job is not promoted if another version was promoted meanwhile. Its submission scored the earlier model, so it has no evidence against the new one.
- **Test:** `test_trial_that_makes_progress_delays_the_daily_job_by_a_limited_time`.
