# `job submit` timed out under a healthy leader

**Found by.** An independent model tester.

**Symptom.** With five replicas at 10 Mbit/s, submitting a table of the recommended size failed with `no leader answered
within 30 s`.

**Cause.** The timeout restarted while the client uploaded, but not while the leader replicated what it had received.

**Fix.** While a leader holds a request, the client asks for its status six times per timeout, and restarts the timeout
if `replicated_bytes` has grown.

**Rejected.** Restarting it on any sign of life, because a leader that answers only pings must still time out. The
commit index, because one entry can take over 30 s at 1 Mbit/s.

**Tests.** `test_request_does_not_time_out_while_the_leader_replicates` in tests/client/operator/test_connection.py fails without
the fix. The tester's script passes.

**Cost.** One new field in a replica's status.
