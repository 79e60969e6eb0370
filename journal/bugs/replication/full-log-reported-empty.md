# The status reports a stopped leader's log as empty

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester, with real processes.

**Symptom.** One follower is down, and a cluster's first leader is killed. For four election timeouts, the survivor is
`recovering`, reports that the leader's log is empty, and advises `fedauc recover`.

**Cause.** `describe_required_override` reads `peer_positions`, which only election messages update.

**Fix.** A replica clears `peer_positions` while it knows a leader. One with a pending `recover` keeps them, because its
votes depend on them, and it does not report this text.

**Test.** `tests/replication/test_outdated_empty_position.py`.
