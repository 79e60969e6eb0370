# Baselines and waivers that hid a column's fault

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

**Found by** an independent model tester. An optional column that was 100 times too large, or negated, trained if one
baseline lacked it. One file of 10 rows excused 70% missing values. Permitted missing values hid a wrong unit of the
rest. A heavy-tailed column in cents in all partitions passed a first job.

**Cause.** No significant difference from one baseline counted as sharing the shift. Only one finding per column
survived. Any source of several files could be a set of segments.

**Fix.** A baseline without the statistic is ignored. So is one that is like the held-out table and only too small to
differ. Requiring a significant shift in the baseline was rejected, because a few fraud rows never have one. Permitted
missing values are a separate finding. A segment needs another partition that is not 25 times off.

**Test.** `tests/member/test_baselines.py`.

**Cost.** A bank whose files are all 25 times off needs `fedauc allow` in its first job, as one with a single file did.
