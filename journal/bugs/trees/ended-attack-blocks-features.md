# An attack that only the held-out table has blocks features

This bug is open.

- **Found by:** an independent model tester of the [fix for absent members](rules-learn-an-absence.md).
- **Symptom:** 15% of the table's fraud was an attack that had left the members' windows, and a bank without ceilings had never connected. New rows had an AUC of
  .9203 and a recall of .425, against .9216 and .438 without that bank, and .9215 and .440 in 0.5.0. These are single runs.
  On a table with one informative input, which the attack distorts, the job kept no rule and had .712. The earlier statistic gave .752, and no test .754.
- **Cause:** the step rows have more fraud in the attack's cells than the sums, exactly as if the missing members held it. That fix made the statistic twice as
  sensitive, and runs it for more kinds of missing members.
- **Failed:** omitting the test for one-sided cells left that .712 unchanged.
- **Not tried:** bounding the excess by the missing share. It is unknown for a member without ceilings, and the loss weights a few rows heavily.
- **The fix stays,** because the absence cost .007 AUC and .05 recall on a comparable table.
- **Test:** the expected failure `test_attack_that_only_the_table_has_blocks_no_feature`.
