# Frequent rows bias the report, or have a valid table refused

- **Found by:** an independent split tester. All four are regressions of [the fix for changed IDs](split-moves-with-ids.md), and need an ID that divides equal rows.
- **Tests:** `tests/known_issues/test_frequent_row_shares.py`.

| Symptom | Cause |
|---|---|
| A price with 12 rows on one day had 200 fraud rows on the next, all in one part. Jobs recorded 0.886 and 0.737, and had 0.846 and 0.837 on new rows. After a first table of 1,000 rows, cold starts on 60,000 kept whole patterns in one part too | An undivided pattern stays so up to a sixteenth of the table, even if it has most of the fraud rows and the tables share no row |
| With no ID in 40% of the fraud rows, jobs recorded 0.784 and 0.781, and had 0.852 and 0.848 on new rows | `_hash_ids` makes every such row a report row |
| With no ID in any fraud row, a warm start on a moving window was refused | `_hash_ids` then divides both classes by position |
| With recurring payments and a column `account_open_date`, a warm start on a moving window was refused | `find_timestamp_column` takes the first date column by name, so `_has_moved_rows` counts those payments as renumbered rows |
