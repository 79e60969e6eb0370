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
  on a cluster. It is promoted now (`test_future_rows_do_not_make_an_incomplete_day_complete`). That still fails once later dates have 256 of the sampled rows.
- **Rejected without a run:** adding the previous day to an incomplete one. That hides a release that only the incomplete day has.
- **Left:** the dates of accounts that are all under 400 days old, and a holiday on the last day whose risk is truly three times the usual one. One `fedauc promote` settles each.
- **Results:** of 192 generated new values and columns, the same are found as before this fix.
- **Cost:** a table of transactions over more than 400 days is checked as one without a timestamp.
- **Tests:** `test_hours_of_an_incomplete_day_are_not_recent`, `test_column_of_an_incomplete_days_hours_is_not_recent` and `test_values_of_new_accounts_are_not_recent`.

## Open: the day of the month

A `day_of_month` column was tried on a cluster, with a tenth of the newest days' fraud reported (single runs). With 14 days, the job was rightly refused: its threshold gave no alert on the next day.
With 35 days, the value counts as periodic, and the job was promoted. Its threshold for 0.1% gave 0.08% to 0.23% for three weeks, and 0.015% on a day of the fourth. Without the column, it gave 0.08% on each day.
Measuring periodic values would refuse every table with a risky weekday, and a model that holds for three weeks, so that was not tried. `tests/known_issues/test_recent_values.py` has this case, and the one of many future rows.
