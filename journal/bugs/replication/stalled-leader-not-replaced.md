# An impaired follower never replaced a stalled leader

**Found by.** An independent model tester, with real processes.

**Symptom.** Leader A had no link to B, the members could not reach C, and A's fsync blocked. Nothing committed, although B and C
were linked and all members reached B.

**Cause.** Only C's log could win. An impaired replica campaigns five timeouts after it last heard a leader, and a stalled leader
still sends heartbeats.

**Fix.** An impaired follower campaigns once its leader has been stalled for five timeouts, if its probes show that it could hand over
to an unimpaired replica other than that leader, directly or through one peer. Probes now name their sender's successors.
Without that condition, a slow leader that alone reaches the members would lose its role to a replica that cannot train.

**Tests.** tests/replication/consensus/test_slow_disks.py; five of its cases fail without the fix. Of 500 random partitions with a
blocked leader, 23 stopped commits despite an electable, unimpaired replica before the fix, and none after it. The tester's case now has a gap of
8.6 s (two runs).

**Cost.** Two or three elections in that state. A probe has a list in place of a flag.

**Open** (tests/known_issues/test_handover_stalls.py). Both also occur without this fix.

- If all followers are impaired, a blocked leader that they need for a commit is not replaced. Operators' writes then wait too.
- With a disk that takes 4 to 12 s per sync, elections can repeat while the fault lasts. With real processes, at most one version committed in 80 s, as with 0.3.0. An impaired leader
  resigns to a replica whose election needs the slow disk, and an impaired replica wins first. The property test found it in 27 of 250
  partitions of five replicas, the same ones with and without the fix. Three linked replicas show it if the slow one is the only
  unimpaired one. No fix was tried.
