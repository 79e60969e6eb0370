# A restore without a roster leaves the old machines valid

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester.

**Symptom.** After a restore without `roster.json`, the old machines booted, and confirmed other versions under the same numbers.

**Cause.** A replica's directory gets a cutoff only if the roster lists another key of its ID.

**Fix.** A directory from `--output` always gets one. No further cost.

**Test.** `test_restore_without_a_roster_revokes_the_old_machine`.
