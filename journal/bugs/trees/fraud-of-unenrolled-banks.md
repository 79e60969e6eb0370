# The rules learn which banks are not members

It is older than the speed changes: c61e260f has it too.

- **Found by** a model developer who timed submissions, with a job on only the 12 largest files of `card_window`. One is an investigation unit, with the fraud of many banks that were left out.
- **Symptom.** The held-out AUC fell from .9421 to .9233 within four rule rounds in one run, and from .9402 to .9290 in another. The jobs ended early, at .9432 and .9408. A run in process, in which screening kept the unit's weight low, reached .9461.
- **Cause.** It is that of [absent members](../../decisions/absent-members-in-rules.md): the sums have only the fraud of some banks. The leader compares histograms with the step rows only while an enrolled member is
  missing, and here none is. I first guessed that the largest members had missed rounds. Outages of up to half of the fraud caused no fall. The AUC fell in the rounds in which the unit had its full weight.
- **An attempt.** Comparing in every round removes it on the test's tables, with one seed each:

| The bank's rows | Network | Lowest version; final, today | With the comparison in every round |
|---|---|---|---|
| A missing value, either class | .754 | .715 and .725; .754 and .755 | .754; .759 |
| An interval, either class | .753 | .673 and .674; .753 | .753; .757 and .758 |
| Hashed values | .743 | .743; .756 and .757 | The same |

- **That attempt was not adopted,** because it also blocks a column that an [ended attack](ended-attack-blocks-features.md) distorts, and would then do so in every job.
- **Fix.** The comparison runs in every round, but blocks a feature only while rows are missing. A cell in which the members have almost none of one class shows a bank that is no member, and
  how many rows it has. An attack adds only fraud rows. So for that class, the cells must hold 5% of the step rows' fraud, at under three times their legitimate share, and the members' fraud there must be under 2% of it.
  The test's tables then had the last column's figures on two seeds, and no version fell below its network.
- **Wrong guesses.**
  - That a quarter of the step rows' share makes a cell empty of fraud. The lowest tenth of an informative input is as empty, so an attack there blocked that input in jobs with all members.
  - That one deviation of the noise was enough of an allowance. In a job with noisy sums, one cell was empty by chance, which blocked the merchants' rates and cost .009. It is now five.
  - That counted columns could show such a bank too. A sale at one compromised merchant, which only the table had, then blocked all merchants and cost .10. The counts have their own test.
- **Not shown on the first symptom's table.** With the 12 largest members of `card_window-900k`, screening lowered the unit in all six jobs, so the comparison ran before this fix too.
- **Left.** A bank that shares all of its cells with members' banks shows no empty cell. Nor does one with under 5% of the fraud, if only its fraud is missing.
- **Test.** `test_rules_do_not_learn_that_a_bank_is_no_member`, for both classes.
