# A report without a class took trained rows

> Superseded in whole or in part by [Row identity is declared](declared-row-identity.md).

An independent model tester of the daily workflow used `split_column = "day"` on a sliding window. When all three days hashed to
the reference, the whole table became the report, with the two days that had trained the parent.

**Cause.** The fallback for a report without both classes reset every row, including those marked as trained.

**Fix.** The fallback keeps those rows out, and a table whose other rows lack a class is not measured. That alone would refuse
the tester's job, because the parent's rule also selects the new day. So a table with at most 64 reference groups stores their hashes.

**Tests.** `test_split_by_day_never_reports_a_trained_day` and `test_table_of_only_trained_rows_is_not_measured` in
`tests/data/test_lineage_histories.py`. **Cost:** up to 320 bytes per table.
