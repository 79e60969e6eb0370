# The status reports a stopped leader's log as empty

**Found by** an independent model tester, with real processes.

**Symptom.** One follower is down, and a cluster's first leader is killed. For four election timeouts, the survivor is
`recovering`, reports that the leader's log is empty, and advises `fedauc recover`.

**Cause.** `describe_required_override` reads `peer_positions`, which only election messages update.

**Open.** Not tried: remove a peer's position when an append request or response arrives from it.

**Test.** `tests/known_issues/test_outdated_empty_position.py`.
