# A renewal that adds a serial overwrites a concurrent revocation

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 2 of 2 runs. A replica ran in `consortium/replicas/0`, and the roster had an unconfirmed revocation.
The replica's renewal was paused during its write of `revocations.json`, while another operator revoked `bob`. After a restart, the recovering replica answered `bob`.

**Cause.** `enroll` and the running process replace the file without a common lock, and the process does not write it again.

**Fix.** Every writer reads, merges and replaces the file under one lock. That also covers two clients in one operator directory.
The lock is on a temporary file, because a member holds the lock of its directory while it runs.

**Cost.** One more read per write. A paused holder blocks the others: after 10 s `enroll` fails, an operator's client warns, and a replica or member retries.

**Tests.** `test_renewal_that_adds_a_serial_keeps_a_concurrent_revocation` in `tests/deployment/test_stored_revocations.py`, and `test_concurrent_writers_keep_each_others_serials`.
