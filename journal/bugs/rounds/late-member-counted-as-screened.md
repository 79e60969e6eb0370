# A member that missed the first round counted as removed by screening

- **Found by** an independent model tester, in a job during which a member was upgraded.
- **Symptom.** A member with 38% of the fraud rows missed one of 30 rounds. The model gained .030 AUC, and was not promoted: "screening removed 38% of the members' fraud weight".
  Screening had no finding. That needs a rise of .01 above the promoted version's record, and late members with a quarter of the fraud rows.
- **Cause.** Rule 4 compared each member's share of the fraud weight in the last versions with its share in the first. A late member had 0 there, so its arrival looked like a loss of the others.
  The reverse was wrong too: if screening did remove that member, the rule saw no change.
- **Fix.** A member without an update in the first version starts from its declared share, and the others divide the rest as in that version.
- **Rejected.** Comparing only the members of both versions would have kept the reverse error. Declared shares for all members would count a member that screening excludes from the first round on,
  which no leak in the table explains.
- **Cost.** None.
- **Test.** `test_member_that_misses_the_first_round_counts_with_its_declared_weight`. Both of its cases failed before.
