# Unchanged tables are refused after a cold start with an overlapping `reference`

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester. 0.3.0 accepts them.
- **Symptom:** after a default job, a cold start with `reference` was promoted. The same job then could not be compared, and its warm start failed.
- **Cause:** the first model's reference rows are no report rows, so their copies in `reference` train. With a fraction of 0,
  `split_table` does not store the rule that excluded them, so the next job cannot find them.
- **Fix:** the held-out table and its applied rules are stored if `reference` has a copy of a row outside the report.
- **Cost:** one more table sketch per such job.
- **Test:** `test_job_with_an_overlapping_reference_table_can_be_repeated`.
