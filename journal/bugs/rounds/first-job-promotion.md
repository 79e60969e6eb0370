# A first job promotes models of wrong tables (partly fixed)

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

**Third attempt, kept.** `rounds/policy/member_alerts.py` uses the threshold for 1%, and applies the members' clamp and noise to the table's scores, so that a correct table expects
the rate that members can show. It refuses a first job if both their weighted and their median rate are under a third of that. At the threshold for 0.3%, small members of correct
tables had ratios down to 0.01, which probably explains the first failure. Other jobs chose the rule, among them one on `bank_pilot`. These ran on a cluster afterwards:

| First jobs | Count | Ratio | Refused |
|---|---|---|---|
| Correct tables, with 6 to 100 members or a window preset | 16 | 0.73 to 2.97 | 0 |
| Unreported fraud, harmless | 6 | 0.82 to 1.03 | 0 |
| Unreported fraud, harmful | 12 | 0.22 to 0.88 | **3** |

**The gain is small.** The harm is at the threshold for 0.1%, which the clamp hides. A limit of one half would have refused 7, but lies too near the correct tables. An upper limit would have
caught a filtered table with a plain ratio of 6.1, but correct jobs of three rounds reached 5.6. Dropped and emptied columns are not affected.

**Cost.** A table whose legitimate rows are truly three times as risky as those of most members needs one `fedauc promote`. Jobs with under 5,000 legitimate report rows or 20,000 shared legitimate scores in a round are not checked.

**The rule refused correct tables.** An independent model tester trained on three flags, with members that are too large to add noise. On a cluster, the ratio was 0.08 to 0.15 in 4 of 10 first jobs.
The threshold was interpolated in the table's histogram of 32 bins, and could lie just above a score that 3% of the rows share. Generated probabilities near 0, as a module with a sigmoid can give, failed in 95 of 200 cases.
The rule now takes the table's recorded thresholds, and counts the rows that tie with one. The same ten jobs have ratios of 2.2 or more
(`test_tied_or_concentrated_scores_do_not_lower_the_ratio`). A model with such ties hides unreported fraud from the rule.

Other ratios hardly changed. Correct tables had 0.97 to 1.90: the demo, the flights, three `mixed` tables, and the four window tables with 4 to 24 rounds. Of 13 harmful jobs with unreported fraud
(seeds 28, 44 and 45), the rule refuses 3, and the earlier one would have refused 2. The two worst jobs of seed 28 could not be measured.

It also decoded the members' scores before it checked the table's size. That stopped the deterministic simulator, whose engine has no real scores. An independent model tester of evaluations found it.

**Tests.** `tests/rounds/policy/test_member_alerts.py`, and `tests/known_issues/test_promotion.py` for the rest.

**Rejected: no promotion of a first job.** Every documented program, from the tutorial on, exports its first job's model. The operator would have to run `fedauc promote` with no more evidence than the job had,
and a refusal protects no earlier model.

**No rule can decide the rest.** A table that lacks a column is the correct table of a consortium that chose to omit it. Members read only the job's columns, so every message is the same in both cases.

**A second independent check** of the recorded thresholds found no regression on a cluster. Eight correct first jobs had no objection: flags, one categorical column, weak or separable classes, and columns with 3,000 values.
Both tables that labelled half or three quarters of their fraud as legitimate were refused, and the same table with all labels was not.
