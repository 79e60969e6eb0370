# Frequent rows bias the report, or have a valid table refused

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester. All four are regressions of [the fix for changed IDs](split-moves-with-ids.md), and need an ID that divides equal rows.
- **Tests:** `tests/data/test_frequent_row_shares.py`.

| Symptom | Cause |
|---|---|
| A price with 12 rows on one day had 200 fraud rows on the next, all in one part. Jobs recorded 0.886 and 0.737, and had 0.846 and 0.837 on new rows. After a first table of 1,000 rows, cold starts on 60,000 kept whole patterns in one part too | An undivided pattern stays so up to a sixteenth of the table, even if it has most of the fraud rows and the tables share no row |
| With no ID in 40% of the fraud rows, jobs recorded 0.784 and 0.781, and had 0.852 and 0.848 on new rows | `_hash_ids` makes every such row a report row |
| With no ID in any fraud row, a warm start on a moving window was refused | `_hash_ids` then divides both classes by position |
| With recurring payments and a column `account_open_date`, a warm start on a moving window was refused | `find_timestamp_column` takes the first date column by name, so `_has_moved_rows` counts those payments as renumbered rows |

- **Fix:** an undivided pattern is divided above 128 rows or 32 fraud rows. If fraud rows lack IDs over twice as often as legitimate rows, those of one pattern share a hash.
  A timestamp needs a value of its own in over 90% of the rows.
- **Cost:** a pattern that passes those limits can move trained rows: in 139 seeded histories of seven jobs, 115 jobs measured some instead of 113.
  With dates but no timestamps, rewritten IDs are found only if both classes have frequent rows.
- **Undone:** accepting a window without fraud IDs, which [biased the report](missing-ids-follow-their-pattern.md).
- **Failed attempt:** skipping `_has_moved_rows` if the sampled IDs are stable. Model files still refused the table, and so did the eighth job.
