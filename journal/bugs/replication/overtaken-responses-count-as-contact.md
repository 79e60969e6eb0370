# An overtaken response made a silent follower count as responsive

**Found by** a fault schedule of the deterministic simulator (`training`, seed 3), after a change in the choice of the helper moved its faults.

**Symptom.** With five replicas, the screener's messages stopped reaching the leader, and another follower's disk blocked. Commits resumed after 10.2 s, above the limit of 10 s.

**Cause.** A response of the screener arrived 3 s late, long after newer ones. The leader took it for a sign of life, and waited another timeout before it started an epoch.
The blocked disk shows only with the next entry, so its 4 s followed that wait.

**Fix.** A response to an older heartbeat round than the follower has already answered does not count as contact. Its acknowledgements still count.

**Rejected.** Replacing the screener after 2 s without its pings: on a slow link, the screening request itself takes longer, and no round would end.

**Limit.** A delayed heartbeat has no round number, and still counts. On real connections, a message is overtaken only across a reconnection.

**Cost.** None. **Test.** `tests/replication/consensus/test_leader.py::test_overtaken_response_does_not_make_a_silent_follower_responsive`.
