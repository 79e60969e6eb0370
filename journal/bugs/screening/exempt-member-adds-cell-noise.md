# A member that posed as a pattern's holder could add noise to the cells

It was a regression of [the holder's exemption](correlation-screen-removes-a-pattern.md#the-second-fix), which no release has.

- **Found by** an independent model tester of that fix, on a `rules` table with 40 members and 40,000 fraud rows. One hostile member had 9.6% of those rows.
- **Symptom.** The member adds a support of two standard errors along the proposed values, and isotropic noise only to the cells, just within their limit. It was exempt for about 70 of 100 rounds.
- **Cause.** An exempt update gets no evidence in any part, but its cost counted only the leaves and the support.
- **Fix.** A round costs the larger square of the effect on the leaves and of twice that on the cells. An honest holder's effect on the cells is about 0.4 of that on the leaves, so its cost hardly changes.

These are AUC losses against an all-honest job, with `count_inflation`. The small set's margin is .009, and the member's absence costs .0029. The noise is in the unit of `isotropic_noise`.

| The member adds | Before | Now |
|---|---|---|
| The support, and 0.2 in the cells; in process, on two seeds | **.0104**, .0085 | .0023, .0033 |
| The same with `fedauc simulate`, one run each | .0084 | .0023 |
| That noise without the support | .0044 | |
| The support, and weaker noise in the cells, with or without some in the leaves; five runs | | .0043 to .0072 |
| The support and `false_split@3` | .0014 | |

Four honest holders of 2.8% to 4.4% of the fraud rows kept their whole weight, and their patterns' AUCs of .82 to .88 did not change. They spent at most one more of the budget's 144 units.
**Cost.** Under drift, honest members have larger effects on the cells. One `instant_scams` job spent 80 units instead of 32. Its weights and AUC, and those of a second one, did not change.

## The budget returned when its spender left

- **Cause.** Each member's cost was one of its penalties, and the screener receives only those of the round's members. So members that took turns, each leaving afterwards, each had a whole budget.
  Those penalties also showed every replica which member supports the proposed values most, and the size of its effect.
- **Fix.** The leader stores one total, and the screener's reply has the round's cost without a member.
- **Measured.** Two members with 16% of the fraud rows that took turns with the attack above cost .0117 before both fixes, and .0090 after them. That is within the large set's margin.

**Tests.** `test_noise_in_the_cells_spends_the_budget` and `test_member_that_leaves_does_not_return_its_part_of_the_budget`.
