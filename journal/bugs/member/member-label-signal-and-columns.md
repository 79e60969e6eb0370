# `label_signal` depended on lost and ignored columns

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

**Found by** an independent model tester. When a member's one strong column became empty, its valid labels were a fault,
also after the job ignored that column. Conversely, one job that ignored the strong columns made offset labels
acceptable to later jobs.

**Cause.** The test expected the baselines' signal in every column, and ran only on partitions that no job had used.

**Fix.** A partition's expected signal omits its faulty columns, and those with 25 points more missing values than most
baselines. A partition that passed without some columns is tested again, against the baselines that passed with them.

**Test.** `tests/member/test_baselines.py`.

**Cost.** Offset labels beside a fault of the strong columns are found only after that fault's repair. Time not
measured.
