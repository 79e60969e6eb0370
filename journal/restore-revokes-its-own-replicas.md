# A restore revokes its own replicas

**Found by** an independent model tester.

**Symptom.** One restore had a clock 50 minutes ahead. The next had a correct clock and an older `consortium/operator`.
Its replica 0 was revoked and no leader was elected, also when the restore was repeated.

**Cause.** The backup has the first restore's cutoffs, which are in the future. `enroll` does not know them.

**Still open.** `test_restore_with_an_outdated_roster_is_valid_after_one_with_a_fast_clock` in `tests/known_issues/test_replica_cutoffs.py`.
