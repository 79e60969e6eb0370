# A restore or a newer format erased a member's history

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

**Found by** an independent model tester; the newer format by a code review. After a restore of the cluster, a job
counted as the first, and a partition of -999 trained. A history of a newer format was overwritten, with its digest key.

**Cause.** Baselines were selected by `job_id <`, and a restored cluster reuses IDs. An unknown format was a decoding
error like any other.

**Fix.** Jobs are ordered by arrival, and a repeated job is recognized by its ID and `attempt_id`. A newer format stops
the member with an error.

**Test.** `test_reused_job_id_keeps_the_baselines` and `test_newer_history_format_is_refused_and_kept`.

**Cost.** `data-history.json` has format 3. Formats 1 and 2 are migrated.
