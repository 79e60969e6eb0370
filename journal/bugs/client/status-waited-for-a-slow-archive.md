# `status` printed nothing while the archive was slow

- **Found by:** an independent model tester of the [fix for the archive's waits](../replication/archive-wait-looked-like-a-stall.md).
- **Symptom:** with 5 s per request and a running job, `fedauc status` had printed nothing after 95 s.
- **Cause:** it printed the replicas' table, which names the wait, after five reads. Two of them only found out whether a job exists.
- **Fix:** the table comes first, and the models' summaries show whether a job exists. `--json` still waits for the reads.
- **Open:** each read needs about eight requests while the leader writes, because it searches an end that the leader keeps extending.
  A write that began after a read could confirm it instead. See `tests/known_issues/test_archive_delays.py`.
- **Test:** `test_replicas_are_shown_before_a_read_that_can_wait_for_the_archive`.
