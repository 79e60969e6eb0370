# A new column and late labels gave thresholds that did not hold on live rows

- **Found by:** an independent model tester.
- **Symptom:** an optional column existed only on the newest of 14 days, which also lacked its late labels. The promoted
  model alerted on 0.014% to 0.021% of the legitimate live rows at its threshold for 0.1%.
- **Cause:** the model learned that the column's presence means a legitimate row. The check cleared the column in all
  rows, of which only a fourteenth had it.
- **Fix:** a column that under three quarters of the rows have is also measured on those rows. They have too few alerts
  to count, so the shift of their scores is taken at the rate that gives 50 alerts, and applied to all rows. A new
  column with under 100 rows is refused as not measurable. In the tester's job, day 1 is refused, and the models of days
  2 to 9 alert on 0.068% to 0.083%. With prompt labels, or the column on all days, all five jobs were promoted, at
  0.092% to 0.114%.
- **A gap in the first fix:** the same column without `features.optional` was not measured. Missing values often predict
  fraud, so measuring every required column would refuse clean jobs. The client now names those that the newest rows
  have more often than the table. That needs a split by day.
- **Rejected:** comparing the two groups' alert rates directly: a column that only online payments have would fail
  although it changes no score. Comparing only the newest day with the others needs a timestamp, and misses a column that
  only one bank has. Neither was run.
- **Cost:** one more scoring pass in a job's last version, if it has such a column. A column that only some kinds of
  transaction have, and that triples their alerts, needs one `fedauc promote`.
- **Tests:** `test_columns_that_few_rows_have_are_found_if_they_change_those_rows_alert_rate` and the two after it.
