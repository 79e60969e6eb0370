# Each epoch restarts the wait for an absent member

**Found by** an independent tester. It began with the wait for reconnections.

**Symptom.** One member of six was down before the job. Every 4 s, a certificate was revoked, the leader restarted, or the
followers' workers were killed. The job committed its 20 prompt rounds, and then no waiting round for 36 to 39 s, until the run
ended. Before the change, it finished within 13 s.

**Cause.** `RoundTimer` sets every `disconnect_times` to the epoch's start. So a waiting round cannot close in an epoch
that is shorter than `connect_timeout_seconds`, if any member is absent.

**Fix to try.** Keep the disconnection times across epochs. After an election, bound the wait by the time of the newest version,
or wait only for members that have reported in the job.

**Test.** `tests/known_issues/test_restarted_waits.py`.
