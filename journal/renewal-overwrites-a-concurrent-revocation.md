# A renewal overwrites a concurrent revocation (open)

**Found by** an independent model tester, in 3 of 3 runs. A replica ran in `consortium/replicas/0`. Its renewal was paused while
another operator revoked `bob`, and then emptied `revocations.json`. After a restart, the recovering replica answered `bob`.

**Cause.** `enroll` reads the stored list before it writes the roster and the certificates. The running process does not write it again.

**Fix to try.** Do not write a list that gains no serial, and read it again immediately before a write.

**Test.** `test_renewal_keeps_a_revocation_that_is_stored_during_the_command` in `tests/known_issues/test_repeated_enrollments.py`.
