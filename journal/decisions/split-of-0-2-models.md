# A parent of 0.2.0 was assumed to have the new job's split

> Superseded in whole or in part by [Row identity is declared](declared-row-identity.md).

An independent model tester of the operator's tools upgraded from 0.2.0, set `split_column` and started warm. Half of the report
rows had trained the parent: the recorded AUC was 0.7238, against 0.6928 on fresh rows.

**Cause.** 0.2.0 stored no split in its spec, and the new job's settings stood in for it.

**Fix.** `Archive.read_model` builds the split from the old job's own settings, so `export`, `evaluate` and `compare` get it too.
A file that 0.2.0 exported has no settings, and is still read with the defaults, as a model tester of the clients also found.
`tests/known_issues/test_split.py` shows that; exporting the version again avoids it.

**Test.** `test_warm_start_with_another_split_reports_no_trained_row` in `tests/upgrade/test_daily_deployments.py`. **Cost:** none.
