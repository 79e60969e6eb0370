# A release on over half of a table's days was not measured

- **Found by:** an independent model tester of the [fix for short tables](safe-category-prevents-every-promotion.md).
- **Symptom:** an `app` column had a new value on the last 8 of 14 days, or the last 5 of 8, whose fraud was 20% reported. On a cluster, all six such jobs were promoted.
  The live AUC fell by 0.001 to 0.010, and the recall at 0.1% by up to 0.027. With the last 4 of 7 days, the job was refused. Thirty rows of an eighth day switched that check off too.
- **Cause:** from eight dates on, a value needed twice its share of the whole table, which no value of over half of the days can have. The manual asks only for 25 points more.
  The fix for short tables had removed the same mistake only below eight days.
- **Fix:** if no value has twice the table's share, the newest rows are compared with the table's oldest quarter. A value must still have 4/3 of the table's share, which 25 points imply.
- **Rejected without a run:** only that comparison. The previous release would then be measured with the newest one, and dilute its shift.
  The oldest 256 rows would not do either, because an incomplete first day lacks the hours of an incomplete last one.
- **Results:** the six jobs are refused, and both with complete labels are promoted. Of three with the thirty rows, two are refused, and the third lost 0.001 AUC.
  Of 150 steady tables with incomplete days, uneven volumes and seven columns, one has findings, with and without the fix. The three presets have none.
- **Cost:** a value that truly changes the alert rate threefold delays the promotion until three quarters of the days have it, instead of half. One `fedauc promote` settles that.
- **Tests:** `test_values_of_the_newest_days_are_found`, `test_newest_release_is_measured_without_the_one_before_it` and `test_window_between_two_incomplete_days_has_no_recent_values`.
- **Independent check:** 120 further steady tables with one incomplete day had the same three findings, all of weekdays or weekends, with and without the fix. Two incomplete days gave more false findings,
  which is [fixed](steady-values-look-recent.md#several-incomplete-days). All eight daily jobs of the `cards` preset were promoted, and `promotion_faults --seed 77 --repeats 1` promoted none of its 22 wrong tables.
