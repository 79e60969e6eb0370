# A declining member caused endless handovers

**Found by.** An independent model tester, with real processes.

**Symptom.** One of six members declined the job, and two others reached only replica 2. Replicas 0 and 1 handed over to each other
24 times in 60 s, and nothing committed.

**Cause.** Only the leader left declining members out of the quorum ([earlier fix](missing-handover.md)). So each of the two was
unreachable while it led, and healthy once it had resigned.

**Fix.** The replicated state holds the members whose decline is committed, until a version has their update. Every replica ranks a set
of members from that state alone: no quorum, a quorum that needs declining members, or one that does not. The middle rank exists because
a member may have resumed in the open round. The leader also records a decline that repeats an earlier one after an update; it
used to drop that as a duplicate.

**Tests.** tests/coordinator/test_handover_declines.py drives the log with the real health rule. Four of its cases fail with the
earlier rule. Its property held on 600 random topologies with declining and silent members. The tester's case now has one handover,
after 3.9 and 4.1 s.

**Cost.** A decline affects a handover only once it is committed, up to 5 s later. The state has a new field, so an older checkpoint
is ignored and the log is replayed once.

**Open** (tests/known_issues/test_handover_stalls.py). A connected member that neither declines nor sends updates still completes the
leader's quorum. No fix was tried. Ranking by the members of recent versions was rejected: a hostile member could
answer quickly, leave the leader, and so cause an election although slower members complete the quorum. Ranking by the leader's own
timers would depend on the role again.
