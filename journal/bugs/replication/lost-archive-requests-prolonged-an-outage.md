# Lost requests prolonged an outage of the archive to a minute

- **Found by:** an independent model tester of the [fix for the archive's waits](archive-wait-looked-like-a-stall.md).
- **Symptom:** a store accepted requests for 6 s and never answered them. The next commit came 55 s after it had recovered, and 3 s in 0.5.0.
- **Cause:** the leader resigns only to a follower that reaches the archive. Each follower's only probe was lost too, and ended at the
  store's timeout of 60 s.
- **Fix:** a follower repeats a probe that has had no answer for 4 s, with up to 16 open. The result of an older probe is dropped.
  The next commit came after 8 s, and after 4 s when the outage lasted 30 s.
- **Rejected:** repeating the leader's tasks would save the election, but multiply the uploads to a store that is only slow.
  So a single replica still waits for the timeout, as it did in 0.5.0.
- **Test:** `test_commits_resume_within_seconds_after_the_store_has_lost_requests`.
