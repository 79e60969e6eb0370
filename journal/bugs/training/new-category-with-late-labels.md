# A new category with late labels gives thresholds that are too strict (open)

- **Found by:** an independent model tester of the fix for [new columns](new-column-with-late-labels.md).
- **Symptom:** an `app_release` column had a new value on the newest of 14 days, whose fraud was 25% reported. The job was
  promoted. On live rows its threshold for 0.1% gave 0.017% and 0.015% false positives in two runs, and the recall fell
  from .18 to .12. Release 0.5.0 gave 0.025%, and a control without the new value 0.084%.
- **Cause:** as for a new column. The check compares only the shares of missing values.
- **Fix:** none was built. The promotion would have to measure the alert rate of the newest rows, whose days the leader
  does not receive. A required column that the newest days lack stayed within the limit, at 0.042% to 0.049%.
- **Test:** `test_category_that_only_the_newest_day_has_is_measured`, an expected failure.
