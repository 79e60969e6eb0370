# A baseline vouched for labels and columns that no job had checked

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

**Found by** two independent model testers. One trial job that ignored a column made its -999 partitions acceptable. A
second label caused false `label_rate` faults. A fault ended after one job if the files were replaced daily, and after
eight with late labels.

**Cause.** The history recorded only that a checksum had been used. It did not record faults, and dropped the baselines
that had shown them.

**Fix.** Each job records its label, and each partition the columns on which it passed (`member/baselines.py`). The last
job of each label and column is kept. Faults are stored by checksum. The kinds of partitions and the earlier counts of
left-out paths are carried forward. Separate histories per label were rejected: a column's fault would train in the
first job of every new label. Jobs of older formats count for the pinned label, so a fault that they accepted stays
accepted.

**Test.** `tests/member/test_baselines.py` and `test_job_sequences.py`. All nine seeds of its test of faults failed
before the fix. Sixty further seeds of 40 jobs passed after it.

**Cost.** The history holds up to eight labels. A false label fault now lasts until the file changes or is allowed. Time
not measured.
