# One hostile member could block every feature of the boosting stage

**Partly fixed.** The fixed part was a regression of [the comparison in every round](fraud-of-unenrolled-banks.md) and of [the holder's exemption](../screening/exempt-member-adds-cell-noise.md).

- **Found by** an independent model tester of those changes, on a `rules` table with 40 members and 40,000 fraud rows. The hostile member had 9.6% of the fraud rows and 5.5% of the others.
- **Symptom.** For nine rounds, the member subtracts all members' legitimate rows from one cell in a quarter of the root's columns. It keeps its weight. Over 40 columns get no more rules, and the stage ends with almost no gain.
- **Cause.** Such a cell resembles a bank that is no member. A block ended only when missing members returned, so never if none was missing, or if one stayed absent.
- **Fix.** Each round tests the root's columns again. A block remains only while members are missing, and one of the column's cells still has two standard errors more of a class in the step rows.
  That test uses shares, which other features' rules do not remove as they [removed residuals](../../decisions/absent-members-in-rules.md).

These are AUC losses against an all-honest job, with `count_inflation`, in process and on one or two seeds. The small set's margin is .009.

| The attack | Before both changes | With them | Now |
|---|---|---|---|
| For nine rounds | .0013 | **.0181, .0141** | .0003 |
| The same with `fedauc simulate` | | **.0135** | No loss |
| For nine rounds, while a member with 4% of the legitimate rows is absent | .0013 | **.0175** with the first option below | .0005, .0003 |
| In every round, in eight of the best columns | .0045; **.0112** if stronger, and with that absence | **.0116, .0118** with the first option below | **.0097**, .0079 |

| Option | Result |
|---|---|
| End a block at once, but only if no member is missing | One absent member restores the attack |
| End every block after one round | The last row's losses were .0052 and .0060. It was not adopted, because one round had failed for honest absences on `card_window`, and this was not run there |

- **Cost.** Honest members with a third to a half of both classes left at the start of the stage. A small `instant_scams` job was unchanged, and a small `card_window` job had .9297 instead of .9302.
  A bank that is no member now blocks a feature only in the rounds that show it. Its tests still pass. Neither case was run at full size.
- **Left.** The last row, which is older. Screening lowers the member to about half of its weight, so rows count as missing, and its remaining offset keeps the block.
- **Tests.** `test_false_sum_does_not_block_a_feature_in_later_rounds` and `test_weaker_difference_keeps_a_feature_blocked_while_members_are_missing`.
  The remainder is `tests/known_issues/test_blocked_features.py`, an expected failure.

## With marks on single bins

[That change](blocked-features-exceed-the-margin.md) did not fix the remainder. A small set on rules-40k subtracted eight times the honest legitimate mean from one cell in each of the eight best columns, in every round with rules.
Such a cell lacks more than 2% of the class, so its feature is still blocked, and gets only the rules that the step rows confirm.

| Loss against all honest | Tuning seed 701 | 79201 | 79202 | 79203 | 79204 | 79205 |
|---|---|---|---|---|---|---|
| Before | **.0097** | .0057 | Not run | **.0115** | Not run | .0059 |
| Now; the first with an almost final form | .0051 | **.0094** | .0010 | **.0095** | -.0005 | .0078 |
| Bins alone, without blocking a feature | .0003 | | | | | |

Two seeds improved and two got worse. The last row was not adopted, because honest jobs with slow members [lose .005 that way](blocked-features-exceed-the-margin.md#the-honest-side).
Blocking whole features only for categories and missing bins was not tried.
