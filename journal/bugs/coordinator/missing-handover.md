# A leader without a quorum kept its role

**Found by.** A model developer, in the fault campaigns. An independent model tester found that one large holder
suffices.

**Symptom.** If a third to half of the members lost only the leader, the job waited until its deadline.

**Cause.** The handover rule counted members against half of the roster, and knew nothing of the quorum.

**Fix.** Every replica derives the running job's quorum from committed state, and is unreachable if a peer hears such a
quorum and it does not. Judging only at the leader was rejected, because the role could then alternate between two
replicas that both lack those members.

**Tests.** The property test `test_replica_is_unreachable_exactly_if_only_its_peer_has_the_quorum` in
tests/coordinator/monitoring/test_health.py fails its assertion with the rule removed. In the tester's probe, the job continues in
both cases.

**Cost.** Fewer than half of the members can now cause a handover, but only members that could stop the job by staying
silent.

**An independent model tester's check of this fix.** A member that had declined the job still counted towards the
quorum, so the leader kept its role. The leader now leaves those out
(`test_member_that_has_declined_does_not_complete_the_leaders_quorum`). Followers do not know the declines, which can cause
[endless handovers](decline-handover-loop.md).

**The successor needed a direct link.** An independent model tester let a large holder reach only replica B, and cut the link
between B and the leader. Nothing committed for 60 s. The leader got no health report from B, and resigned only to a direct peer
that was not impaired. An unreachable replica now forwards its peers' reports for one hop, and names the healthy peers that it hears.
The leader resigns to it, and it brings B's log up to date and resigns in turn. That costs two elections. The tests are
`test_leadership_reaches_a_healthy_replica_through_an_impaired_peer` and, with real processes, the last one in
tests/coordinator/jobs/test_availability.py. B reports only the members in its own log, so those first enrolled after the cut do not count.
That version caused [endless elections](../replication/unelectable-successor.md), and probes have replaced its list of healthy peers.
