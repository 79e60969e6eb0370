# With two live replicas, false scores were not screened

**Found by** an independent model tester. Nine members with 400 fraud rows each sent extreme scores while one replica was down. They kept their weight, and were not named.

**Cause.** Groups then have 512 rows, and the score screen skipped every class that shares a group, because it knows only the group's mass.

**Fix.** It compares such a class's scores with the mass that it would have if all of the group's were its own. The exclusion makes the member a
suspect, which gets its own group, and only that is evidence for a finding.

**Test.** `test_false_scores_of_a_groups_main_member_exclude_it_unnamed`.

**What remains.** A member with under about 40% of its group's weight stays below that limit. The limit on the pool's tails still applies. **Cost:** not measured.
