# A member that loses weight imputes its optional columns

**Problem.** A fraud unit with 29% of the fraud rows lacked an optional column that was missing in 1% of all other rows. It was excluded from version 6 on.
Its residual had 12 times the typical norm, although the model fitted its rows as well as any.

**My first guess was that screening was wrong.** It was not: at its full weight, the unit makes a missing value 30 times as frequent in fraud rows as in
legitimate ones. The rows had to change.

| Option | Why it was or was not chosen |
|---|---|
| Screening ignores the column's inputs | Not built. The model would learn the false signal |
| An optional column has no missing indicator | Not built. A table without that indicator also took the unit to 2/16, because all its values are the median |
| Other members hide the column until both classes lack it equally often | Not built. It is exact, but needs a new declaration in every update, and discards most values of a column that few members have |
| Every member always imputes | Not built. It changes every job with a new column, and the model would not learn to score a bank that lacks it |
| **Only a member whose weight fell below half imputes** | It changes no job in which all members keep half of their weight. In the job above, the unit has its full weight from version 3 to version 26 of 29 |

**The model of a column.** The first version drew a number and its indicators independently, and failed 6 of 12 test cases. Counts and flags got
encodings that no row has. A column of few values is now drawn among its encodings, by a linear regression on up to eight other inputs.
Findings are also omitted in the round that starts a member's imputation, because one round can suffice for a finding.

**The threshold** was first a quarter. Without a missing indicator, the unit then kept a mean of 7.2/16 over ten rounds.

**Cost.** In a job with optional columns, members learn which member indexes have lost weight, and a hostile member is named one round later.

**Formats.** The plan, the planner's state and the broadcast each have one new field with a default, so stored ones still decode.

**Tests.** `tests/training/contract/test_imputation.py` and `tests/simulation/test_honest_members.py`.
