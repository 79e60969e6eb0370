# `enroll` discards fetched revocations that it cannot store (open)

**Found by** an independent model tester, in 2 of 2 runs.
A paused `fedauc status` held the lock of the operator's list. `enroll` waited 10 s, warned about the lock,
and certified a key that another operator had revoked.

**Cause.** `merge_into_file` only logs a failed write, and `enroll_applicants` reads the file.

**Fix to try.** Pass the fetched serials to `enroll_applicants`.

**Test.** `test_enroll_uses_fetched_revocations_that_it_cannot_store` in `tests/known_issues/test_revocation_fetch_and_lock.py`.
