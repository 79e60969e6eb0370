# The rules learn which banks are not members

**Open.** It is older than the speed changes: c61e260f has it too.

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

- **Why it is not adopted yet.** The comparison also blocks a column on which the held-out table differs for another reason, such as an ended attack. That cost .014 recall in
  `tests/known_issues/test_ended_attacks.py`, and would then apply to every job. It needs a test that tells the two apart, and a run on the window tables.
- **Test.** `tests/known_issues/test_unenrolled_banks.py`, an expected failure.
