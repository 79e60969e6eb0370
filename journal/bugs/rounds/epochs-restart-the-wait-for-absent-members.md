# Each epoch restarts the wait for an absent member

**Found by** an independent model tester. It began with the wait for reconnections.

**Symptom.** One member of six was down before the job. Every 4 s, a certificate was revoked, the leader restarted, or the
followers' workers were killed. The job committed its 20 prompt rounds, and then no waiting round for 36 to 39 s, until the run
ended. Before the change, it finished within 13 s.

**Cause.** `RoundTimer` sets every `disconnect_times` to the epoch's start. So a waiting round cannot close in an epoch
that is shorter than `connect_timeout_seconds`, if any member is absent.

**Fix.** `WorkerDirectory` keeps the disconnection times for the leader's whole term. A new leader does not know them, so it counts
from its election, but only if the log shows no other election since the newest version.

**Result.** The job finished after 10 s with revocations or worker restarts, and after 22 s with restarts of the leader.

**Cost.** After a round's [fifth election](second-election-ends-the-wait.md), a member that reconnects slowly can miss waiting rounds, as in 0.3.0.

**Test.** `tests/rounds/leader/test_participation_tracker.py`.
