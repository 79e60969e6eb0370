# A restore revokes its own replicas

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester.

**Symptom.** One restore had a clock 50 minutes ahead. The next had a correct clock and an older `consortium/operator`.
Its replica 0 was revoked and no leader was elected, also when the restore was repeated.

**Cause.** The backup has the first restore's cutoffs, which are in the future. `enroll` does not know them.

**Still open.** `test_restore_with_an_outdated_roster_is_valid_after_one_with_a_fast_clock` in `tests/known_issues/test_replica_cutoffs.py`.

**Why no fix exists offline.** All replicas are stopped during a restore, and no input of `enroll` has the cutoff. A margin on the issue time
would hide the new certificate from revocations for that long. The restored replica cannot ignore a future cutoff either: the same cutoff
revokes the first restore's old machines, and a slow clock would admit them. `enroll` would need the replica's backup as a further input.
