# The leader computed every initial snapshot twice

- **Found by:** a trace of a job's start on three sites.
- **Symptom:** the leader began the snapshot 2.5 s after the submission, and again at 3.5 s. Both ran at once, and the job started with the second,
  at 5.6 s. A warm start waited 0.26 s for its second one.
- **Cause:** `PrepareJob` had no `attempt_id`. The plan's secret derives from it, so the final request had another plan, and the leader discarded its preparation.
  No test joined the client's two requests with the leader's comparison.
- **Fix:** both requests have the ID.
- **Test:** `test_final_request_takes_the_snapshot_that_the_leader_has_prepared`.
