# `quorum_weight_fraction = 1` failed a job in which every member reported

**Found by** two independent model testers: "updates from members with 100.0% of the fraud rows; 100% is required".

**Cause.** Members without ceilings have fractional weights. The quorum added them in two orders, and compared the quotient with 1 exactly.

**Fix.** The comparison has the tolerance that the member count already had. **Cost:** none.

**Test.** `test_all_members_hold_the_full_weight_despite_rounding`.
