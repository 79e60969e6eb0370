# A first job promotes models of wrong tables (open)

**Found by** `benchmarks.quality.promotion_faults --seed 6 --first-job --repeats 1`: 6 of 22 tables give a harmful, promoted
model. Without a promoted model, only the members can contradict the table.

**Failed attempt.** Take the score that about 0.5% of the table's legitimate rows reach, and refuse the table if the
members' shared scores reach it a quarter as often, both by weight and for most members. Each ratio is from one run.

| Table | Members' share, relative to the table's |
|---|---|
| Labels from a column; unreported fraud | 0.02; 0.17 |
| Dropped columns, emptied columns, filtered, truncated | 0.73 to 1.40 |
| Correct, in five consortia of 4 to 60 members | 0.80 to 1.79 |
| Correct, `cards` with 60 members of 500 rows on average | **0.08** |

The rule would catch two of the six, but it refused the last, correct table, so it was removed. The noise on members'
inputs is the likely cause; that was not traced. The other four tables give weaker models whose recorded metrics are true.
Refusing every empty column or small table would also refuse ordinary first jobs.

**Test.** `tests/known_issues/test_promotion.py`.
