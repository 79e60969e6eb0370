# The renewal of a restored key merges the revocations of a key that never ran

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 2 of 2 runs. `enroll --request` certified a key in `consortium/replicas/1` that was never installed.
The live `key.pem` was then copied there and certified again. The replica received `certificate.pem` and `revocations.json`, and revoked
its own earlier certificate. The next renewal changed the key, and with only its `certificate.pem` the replica did not start.

**Cause.** `enroll` merges the list of any directory with `key.pem`, also if it wrote that list for another key.

**Fix.** A replica's directory without log entries has not joined a cluster, so `enroll` wrote the serials of its own ID. If its key changes, or if they
revoke the certified key, `enroll` replaces that ID's cutoff and removes that key's serials. All other serials stay.

**Cost.** A directory whose log was moved away counts as unused. Its peers keep the removed serials.

**Test.** `test_renewal_of_a_restored_key_keeps_its_earlier_certificate` in `tests/deployment/test_stored_revocations.py`.
