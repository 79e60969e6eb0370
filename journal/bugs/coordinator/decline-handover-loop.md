# A declining member caused endless handovers

**Found by.** An independent model tester, with real processes.

**Symptom.** One of six members declined the job, and two others reached only replica 2. Replicas 0 and 1 handed over to each other
24 times in 60 s, and nothing committed.

**Cause.** Only the leader left declining members out of the quorum ([earlier fix](missing-handover.md)). So each of the two was
unreachable while it led, and healthy once it had resigned.

**Failed attempt.** The replicated state held the committed declines, and every replica judged the quorum from those alone. The case then had
one handover, after 4 s, and 600 random topologies had no loop. Another independent model tester found three new stalls, each with only
one cut between members and the leader: a member that resumes after its decline, a decline after an update of the open round, and a
seventh decline, which is not committed before the job's end. So it was undone. tests/coordinator/monitoring/test_expected_quorum.py has those three cases.

**Untried.** Commit a member's resumption as well, or resign to the peer that the leader's health rule named.

**Open** (tests/known_issues/test_handover_stalls.py). The loop remains; 0.3.0 stalls there without elections. A connected member that neither declines nor sends updates still completes the
leader's quorum. No fix was tried. Ranking by the members of recent versions was rejected: a hostile member could
answer quickly, leave the leader, and so cause an election although slower members complete the quorum. Ranking by the leader's own
timers would depend on the role again.
