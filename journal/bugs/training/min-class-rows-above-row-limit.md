# A member with enough rows was withheld if its sample was below `min_class_rows`

- **Found by:** an independent model tester.
- **Symptom:** A member with 5,000 of 3.6 million legitimate rows and `min_class_rows = 2000` sent empty updates in a default job.
  The report said that it had too few distinct rows, and its log had no warning.
- **Cause:** `MemberTrainer` compares `min_class_rows` with the sample, which `row_limits` can cut to 1,024 rows.
- **Fix:** The member samples at least 16 times `min_class_rows` of each class, which allows for copies.
- **Test:** `test_sample_has_min_class_rows_distinct_rows`.
- **Cost:** Up to 65,536 rows per class in memory, at the largest `min_class_rows`. None up to 64.
- **Limit:** If over 15 of 16 sampled rows are copies, the member is withheld with a warning, although the files may have more distinct rows.
