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

**Second failed attempt.** A member that repeats its legitimate rows within eight rounds clamps their scores at the 99% quantile, so a
threshold for 0.5% can lie above them. That may also explain the refusal. The threshold for 2% lies below the clamp, but it does not
separate the tables (seed 6, and 14 corruptions of seed 5). Correct tables gave the ratios 1.16 and 1.18, and unreported fraud or labels from a column, where harmful,
gave 0.76, 0.42 and 0.83. Harmless tables reached 0.98. One filtered table gave 15, but noise on the scores also raises the ratio, so no upper limit was set.

**Test.** `tests/known_issues/test_promotion.py`.

**Rejected: no promotion of a first job.** Every documented program, from the tutorial on, exports its first job's model. The operator would have to run `fedauc promote` with no more evidence than the job had,
and a refusal protects no earlier model.

**No rule can decide the rest.** A table that lacks a column is the correct table of a consortium that chose to omit it. Members read only the job's columns, so every message is the same in both cases.
