# The status counts a member at two workers twice

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** The members' route to the leader's worker host dropped all bytes. For about 24 s, `fedauc status` and
`fedauc_connected_members` showed up to 6 members in a cluster of 3.

**Cause.** A member subscribes on its direct connection after 4.5 s, and the host keeps its old subscription for 30 s.
`WorkerDirectory.count_subscribers` adds the workers' counts.

**Fix.** It counts the distinct names.

**Test.** `tests/rounds/leader/test_participation_tracker.py`.
