# A small file of refunds with its own date is left out

- **Found by:** an independent model tester of the [fix for reversed days](reversed-days-train.md). No release had the bug.
- **Symptom:** a bank exported 200 refunds on Sundays, and 2,500 transactions on the other days. Each Sunday had a `distribution` fault.
- **Cause:** a negated day needed no volume. An inverted one needed a third of a usual file, which is little if a day has many files.
- **Fix:** `select_whole_days` requires a third of the median day's rows for both.
- **Cost:** a smaller day that is reversed trains.
- **Test:** `test_file_with_its_own_date_is_left_out_only_with_the_volume_of_a_day`.
