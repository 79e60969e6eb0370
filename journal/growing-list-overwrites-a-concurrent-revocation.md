# A renewal that adds a serial overwrites a concurrent revocation (open)

**Found by** an independent model tester, in 2 of 2 runs. A replica ran in `consortium/replicas/0`, and the roster had an unconfirmed revocation.
The replica's renewal was paused during its write of `revocations.json`, while another operator revoked `bob`. After a restart, the recovering replica answered `bob`.

**Cause.** `enroll` and the running process replace the file without a common lock, and the process does not write it again.

**Fix to try.** Have every writer read, merge and replace the file under one lock.

**Test.** `test_renewal_that_adds_a_serial_keeps_a_concurrent_revocation` in `tests/known_issues/test_merged_revocations.py`.
