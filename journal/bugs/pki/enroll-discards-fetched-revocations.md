# `enroll` discards fetched revocations that it cannot store

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 2 of 2 runs.
A paused `fedauc status` held the lock of the operator's list. `enroll` waited 10 s, warned about the lock,
and certified a key that another operator had revoked.

**Cause.** `merge_into_file` only logs a failed write, and `enroll_applicants` reads the file.

**Fix.** The fetch returns its serials, and `enroll_applicants` adds them to the stored ones.
The write follows the fetch, so a held lock cannot use up the fetch's timeout.

**Cost.** None. `enroll` still waits 10 s for a held lock.

**Test.** `test_enroll_uses_fetched_revocations_that_it_cannot_store` in `tests/cli/test_revocation_fetch.py`.
