# A new category with late labels gave thresholds that were too strict

- **Found by:** an independent model tester of the fix for [new columns](new-column-with-late-labels.md).
- **Symptom:** an `app_release` column had a new value on the newest of 14 days, whose fraud was 25% reported. The job was
  promoted. On live rows its threshold for 0.1% gave 0.017% and 0.015% false positives in two runs, and the recall fell
  from .18 to .12. Release 0.5.0 gave 0.025%, and a control without the new value 0.084%.
- **Cause:** as for a new column. The check compares only the shares of missing values.
- **A second case:** a new required column was measured only in a split by day.
- **Fix:** the leader needs no days. The client finds the values that the newest of 16,384 sampled legitimate rows have
  far more often, and sends hashes of their inputs (`client/jobs/recent_values.py`). The leader replaces the column by
  other rows' values, and measures the shift as it does for a new column. Any timestamp gives the days, whichever key
  splits the table. Without one, a column or category is recent if the promoted model lacks it.
- **Valid tables.** A weekday is also frequent in the newest rows, so a value whose daily share has already risen and
  fallen is skipped. That shows only from 8 days on. A column's recent values are measured together, because each of
  30 new campaigns may have a third of the mean alert rate. Without days, only a lower rate counts: a new category with 1% of
  the rows and a true risk would otherwise keep the model that lacks it.
- **Rejected without a run:** comparing the newest day's alert rate with the table's. A weekend would fail that.
- **A changed guess.** Only a lower rate counted at first, since late labels cannot raise it. But a control with prompt
  labels gave 0.26% at the threshold for 0.1%, so with days both directions count.
- **Results,** in single runs on a cluster. With 12% of the newest day's fraud reported, the old code promoted a model with
  0.007% false positives and a recall of .089, against .174. That job is now refused. So are a new category and a new
  required column in tables without a timestamp, and the column is promoted with prompt labels. One job with 25% of the
  labels was promoted at 0.042%, which is within the limit, although its recall fell from .174 to .136.
- **Left:** a first job without a timestamp. Its table equals one that is [sorted by channel](../client/sorted-table-has-recent-column.md).
- **Cost:** the client encodes 16,384 more rows, in 0.11 s of CPU time for `card_window`, 0.06 s for `instant_scams` and
  0.03 s for `bank_pilot`. None of those tables has a finding. With recent values, the last version has two more scoring passes. A value
  that truly changes the newest rows' alert rate threefold delays the promotion until it is no longer recent.
- **Tests:** `tests/client/jobs/test_recent_values.py`, and `test_recent_values_are_found_if_they_change_their_rows_alert_rate` and the two after it.
- **Failed attempt, for a first job without a timestamp:** taking the days from the members' findings. With dated files, a member reported nothing for a new column, as for one of the night or of a channel,
  because it reports fewer missing values only if the table has almost none present. A new finding would need every guard of [the client's check](../client/steady-values-look-recent.md) again, and for a category it would send hashes of a member's values. It was not built.
