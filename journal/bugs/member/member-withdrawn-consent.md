# Withdrawn consent and deleted files did not reach the cache

**Found by** an independent model tester; the announced job by a code review. A member reported statistics of a withheld
column. Rows read for an announced job ignored later edits of the consent. A member revoked during a job kept the
samples of deleted files. Whether a repeated file was recognized depended on the size of its cached sample, and the
property test found a `ValueError` with the same cause.

**Cause.** A summary was reused although its column had become null. Prefetched rows were never validated. The cache was
maintained only between jobs. Fraud rows were hashed only if the sample happened to hold all of them.

**Fix.** A change of the withheld columns discards the summary. Prefetched rows are used only if the consent and the
files' `stat` results are unchanged. Invalid samples are deleted during jobs too. A sample holds all fraud rows, up to
4,096.

**Test.** `tests/member/test_partition_cache.py`, `test_member_state.py` and
`test_cache_changes_nothing_that_the_member_sends`.

**Cost.** One more scan of the source per job, and one per 10 s during it. Up to 4,096 cached fraud rows per partition.
Not measured.
