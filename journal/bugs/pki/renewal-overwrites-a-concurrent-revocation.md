# A renewal overwrites a concurrent revocation

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 3 of 3 runs. A replica ran in `consortium/replicas/0`. Its renewal was paused while
another operator revoked `bob`, and then emptied `revocations.json`. After a restart, the recovering replica answered `bob`.

**Cause.** `enroll` reads the stored list before it writes the roster and the certificates. The running process does not write it again.

**Fix.** The list is read again just before its write, and is not written if it gains no serial. All writers [share a lock](growing-list-overwrites-a-concurrent-revocation.md).

**Test.** `test_renewal_keeps_a_revocation_that_is_stored_during_the_command`.

**Cost.** One more read per applicant.
