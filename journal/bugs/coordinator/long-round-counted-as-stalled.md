# A leader handed over in the middle of a long round

**Found by** a run on separate machines with 3,000 members and five replicas.

**Symptom.** The leader resigned because "members that the stalled job may need cannot reach it", although nothing was cut off. The counting round started again.

**Cause.** A job counted as stalled after 45 s without a version. A counting round of 27 s exceeds that after one new epoch. Any member that was redialing the leader then sufficed for a handover.

**Fix.** Time counts only a quarter while members' transfers have recently waited for the link for seconds. At first it [did not count at all](busy-link-hid-a-stall.md).

**Cost.** A handover for a stalled job comes after up to 180 s. One for a majority of the members, or for the quorum, does not change.

**Test.** `test_round_that_fills_the_link_is_not_stalled`.
