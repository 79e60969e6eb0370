# An attack that only the held-out table has blocks features

It is fixed for attacks that the missing members could not hold.

- **Found by:** an independent model tester of the [fix for absent members](rules-learn-an-absence.md).
- **Symptom:** 15% of the table's fraud was an attack that had left the members' windows, and a bank without ceilings had never connected. New rows had an AUC of
  .9203 and a recall of .425, against .9216 and .438 without that bank, and .9215 and .440 in 0.5.0. These are single runs.
  On a table with one informative input, which the attack distorts, the job kept no rule and had .712. The earlier statistic gave .752, and no test .754.
- **Cause:** the step rows have more fraud in the attack's cells than the sums, exactly as if the missing members held it. That fix made the statistic twice as
  sensitive, and runs it for more kinds of missing members.
- **Failed:** omitting the test for one-sided cells left that .712 unchanged.
- **A second case,** from an independent model tester of the daily workflow, had no missing member. An attack with 3% of the table's fraud, at one merchant without other fraud, removed all of that feature's counted columns.
- **Fix, in the histograms:** a difference in fraud counts only if it needs at least 5% of that class, and less than twice the rows that are missing. A member with unknown rows counts as a
  [bank that is no member](fraud-of-unenrolled-banks.md), whose share the cells show.
- **Fix, in the counts:** the missing fraud must exceed the fraud that the rates reveal. That is the tester's proposal. On its table, three such attacks had an AUC of about .81, and now have .910 to .913. One had an absent member, and one had 50 merchants.
- **Failed:** the same upper limit for the legitimate class. With only the 12 largest members of `card_window-900k`, banks that are no members cause far larger differences than the missing members do.
  Three of four paired jobs lost .004 to .005. An attack adds no legitimate rows, so that class has no limit.
- **Failed:** the least share that could explain the excess, with the heaviest rows first. The rules fit the attack's step rows within nine rounds, so their coefficients fell, and 3.3% of the rows explained an attack of 12%.
  The cell's mean coefficient replaced that bound.

| The test's table, with a member of 3% absent: the attack's share of the table's fraud | Rules on two seeds; with all members |
|---|---|
| 15% | 1,461 and 1,051; 1,475 and 1,089 |
| 7.5% | **324 and 16**; 882 and 562 |

- **Cost:** the rules can learn the absence of a member with under 5% of the fraud rows. That was not measured.
- **Left:** the second row, whose attack is about twice the absent member's share. A smaller one gives the same sums and step rows as an absent member that holds it, so no test can separate those two.
- **Tests:** `test_attack_that_only_the_table_has_blocks_no_feature` now asserts that no column is blocked. It compared the rule counts with and without the member, which a block in both jobs satisfied. An independent model tester read both, and found the new one stricter.
  `test_attack_at_a_safe_merchant_that_only_the_step_rows_have_removes_no_column` covers the counts. The remainder is `test_attack_of_an_absent_members_size_blocks_no_feature`, an expected failure.

## Larger attacks, and weaker rates

The same tester varied the attack after that fix. The counts still lost the feature in two cases, with all members present:

- **The attack exceeded the fraud that the rates reveal.** Missing fraud now counts only if it is under three times those values' share of the legitimate rows, as in the histograms.
- **No rate was extreme,** so the rates seemed to reveal nothing. The gain now counts every rate above 0.

| Test AUC of single runs in process | Before | Now |
|---|---|---|
| The tester's table (.910); an attack with 30% of the fraud at one merchant, or at 50 | .812; .811 | .908; .908 |
| The first of those, with a member of 10% absent | .811 | .903 |
| Lognormal risks (.673); an attack with 4% | .640 | .673 |
| The same with 7%; with 10% | Not run | **.664; .637** |

Without the three members of `card_window-900k` that hold half of its fraud, the same one feature is still removed. Its ratio is 1.2, and its gain .027 against .39 of missing fraud.

- **Left:** the last row. The attack's rows lower the step rows' mean rate, so weak rates fail the test of significance.
  Leaving values with very low rates out of that test was not tried, because it would drop the rates of a feature whose only signal is its safe values.
- **Tests:** `test_attack_that_only_the_step_rows_have_keeps_rates_that_are_not_extreme`, and an attack of 600 rows in the earlier test. The remainder is `test_large_attack_keeps_weak_fraud_rates`, an expected failure.

## The first remainder

[Marks on single bins](blocked-features-exceed-the-margin.md) removed the loss that `test_attack_of_an_absent_members_size_blocks_no_feature` showed. It now passes unchanged, in `tests/trees/test_missing_rows.py`.

| AUC lost against all members present, by seed | Before | Now |
|---|---|---|
| An attack with 7.5% of the table's fraud, and a member with 3% absent | .007, .030, .004, -.001 | None |
| 15%, and a member with 24% absent | .122, .125 | .002, .000 |

The last row's first job still blocks the column, but the step rows confirm its rules.
