# Values of a steady table counted as recent, and prevented the promotion

- **Found by:** an independent model tester of the [fix for new categories](../training/new-category-with-late-labels.md), which caused it.
- **Symptoms:** on a cluster, two tables with complete labels were not promoted. One ended at 07:00, and its nights had four times the fraud rate. The other
  had one day, an `account_open_date` and a flag for new accounts. Both were promoted before that fix, and with it once the trigger was left out.
- **Causes:** the newest rows of an incomplete day have only its first hours. And any date column gave the days, so new accounts were the newest rows.
- **Fix:** a value's rows are compared with a usual day's row count, of which an incomplete day has no larger share. The days before the newest rows are measured too, so
  that a release of several days is still found. Dates whose central 90% span 400 days or more show no recent values.
- **The same mistake elsewhere:** a column that only the night's rows have was taken for a new one. In a split by day, that was older than the fix. Its rows are now counted in the same way.
- **Failed:** comparing the days before the last with a usual row count too. A weekend with half as many rows then hid a release of five days.
- **Failed:** taking every day before the last date for complete. Another independent model tester dated 0.05% of the rows tomorrow, and the table that ended at 07:00 was refused again
  on a cluster. It is promoted now (`test_future_rows_do_not_make_an_incomplete_day_complete`). That still failed once later dates had 256 of the sampled rows: see below.
- **Rejected without a run:** adding the previous day to an incomplete one. That hides a release that only the incomplete day has.
- **Left:** the dates of accounts that are all under 400 days old, and a holiday on the last day whose risk is truly three times the usual one. One `fedauc promote` settles each.
- **Results:** of 192 generated new values and columns, the same are found as before this fix.
- **Cost:** a table of transactions over more than 400 days is checked as one without a timestamp.
- **Tests:** `test_hours_of_an_incomplete_day_are_not_recent`, `test_column_of_an_incomplete_days_hours_is_not_recent` and `test_values_of_new_accounts_are_not_recent`.

## Several incomplete days

- **Found by** the tester above. A later one saw that the [comparison with the oldest days](release-on-most-days-is-not-measured.md) had made it more frequent: `hour` was recent in 23 of 120 generated tables with two incomplete days, instead of 8.
- **Symptom:** on a cluster, two tables with complete labels and risky nights were refused. Their last two dates had only the hours before 07:00. With the fix, neither is.
- **Cause:** the days before the newest rows counted as complete.
- **Fix:** no day counts as complete by its position. The days are scaled to a usual row count one by one, back to the last that has that count, and a value's highest share counts. That also passes a weekend.
- **Failed first:** keeping the earlier days' plain share if the value has more rows than on the oldest days. It left about twice the false findings, and was a second special case.
- **Results,** for generated tables of 8 to 45 days with weekends of a fifth to all of the volume. The steady columns are `hour`, two of the night, and a bank. The four others have a new value, or one that rises from 20% to 85%:

| Incomplete days | Tables | Findings of steady columns, before and after | Findings of the others, before and after |
|---|---|---|---|
| Up to 1 | 200 | 0, 0 | 746, 744 |
| 2 | 100 | 80, 1 | 345, 342 |
| 3 | 100 | 176, 23 | 345, 326 |

- **Cost:** a value that rises only on days with few rows can be missed, because its row count does not rise.
- **Left:** with three incomplete days, some hours still count as recent. The 256 newest rows of a small table can include a complete day (`tests/known_issues/test_recent_values.py`).
- **Test:** `test_hours_of_several_incomplete_days_are_not_recent`.

## Open: the day of the month

A `day_of_month` column was tried on a cluster, with a tenth of the newest days' fraud reported (single runs). With 14 days, the job was rightly refused: its threshold gave no alert on the next day.
With 35 days, the value counts as periodic, and the job was promoted. Its threshold for 0.1% gave 0.08% to 0.23% for three weeks, and 0.015% on a day of the fourth. Without the column, it gave 0.08% on each day.
Measuring all periodic values would refuse every table with a risky weekday. Two narrower attempts ran on a cluster, and failed (one run for each table):

| Attempt | Three tables of 35 or 45 days with late labels | Tables with complete labels |
|---|---|---|
| Only a period within the last 15 days counts | None refused | One plain table passed. Both that end on a payday with three times the fraud were refused |
| If a column has one value per day, measure the values that only the newest quarter has | One refused | One plain table passed |

The first measures the last day's value, whose earlier month has complete labels. The harm is on the days before it. The second finds nothing once a value occurs twice: a table of 45 days passed, and gave 0.01% on one day.
The model that it refused gave 0.09% to 0.19% for 23 days, so the refusal would keep an older model that is nearer to its own wrong days. `tests/known_issues/test_recent_values.py` has this case.

## One day with most rows hid every recent value

- **Found by** an independent model tester of the fix for several incomplete days, which caused it. No release had it.
- **Symptom:** a table's first date had 60% of the rows, as after an initial load. Its last four days had a new release and a twentieth of their fraud labels.
  On a cluster, the job had no objection to that release. With equal days it had one, and with the fix it has one in both tables.
- **Cause:** the usual row count is the median over the rows, so it was the first day's. Every later day then seemed incomplete.
- **Fix:** in a table with eight days of 30 sampled rows, the largest day counts as the second largest. A shorter table may have only one complete day.
- **Results:** 142 generated tables had such a day and a new value. It was found in 120 before the fix for incomplete days, in 26 after it, and in 120 now.
  In 1,358 tables of other kinds, with flat, rising, falling and weekly volumes, the counts of findings are the same as before both fixes. Three tables with risky nights had no objection on a cluster.
- **Left:** two or more such dates (`tests/known_issues/test_recent_values.py`). Limiting more days was not tried, because a weekend could then become the usual day of a short table.
- **Test:** `test_first_day_with_most_rows_hides_no_release`. Seven of its twelve cases fail without the fix.
