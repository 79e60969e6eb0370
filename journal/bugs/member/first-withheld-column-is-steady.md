# The first withheld column is reported "as in earlier jobs"

- **Found by:** an independent model tester.
- **Symptom:** a bank withdrew its consent to an optional column. The report called the finding steady, and `needs_attention` was false.
- **Cause:** the finding was created outside `check_partitions`, which compares findings with the previous job's, and was always steady.
- **Fix:** it is a `PartitionFinding` with a level, like every other finding of a column.
- **Cost:** a column that was already withheld is reported as new once after the upgrade.
- **Test:** `test_withheld_column_is_a_new_finding_in_the_first_job_of_each_withdrawal`.
