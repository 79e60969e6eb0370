# With two live replicas, drift counted as noise

- **Found by** a review of [the allowance for drift](../../decisions/reference-drift.md).
- **Symptom.** While a replica was down, the noise screen lowered the largest honest members of a job whose reference is newer than the members' rows.
- **Cause.** No median was trusted with two replicas, because groups of 512 rows can all hold a hostile member. But that depends on the count of groups: a round of 300 members
  and 40,000 fraud rows has dozens.
- **Fix.** The medians are trusted if 5% of the members can be in at most a third of each class's groups. The same rule now decides on the limit of the typical norm.
- **Tests.** `test_drift_that_most_members_share_is_no_noise` and `test_two_replicas_credit_drift_only_if_most_groups_are_honest`.
- **Cost.** As with three replicas, hostile members can hide noise of the drift's size. A job with fewer groups still gets no allowance.
- **The margin.** On a table of 400 rules with two replicas, a large set's `shared_noise@0.12` cost the network .0093 to .0128 before, and .0089 to .0108 after (seeds 6301 to 6303).
