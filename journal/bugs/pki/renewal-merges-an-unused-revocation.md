# A renewal merges the revocations of a key that never ran

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 3 of 3 runs. `enroll --request` certified a new key in `consortium/replicas/1`, which
was never installed, and then the live key again. The replica received `certificate.pem` and `revocations.json`, and revoked
its own earlier certificate. The next renewal therefore generated a new key. With only that `certificate.pem`, the replica
did not start: `key.pem is not the key of certificate.pem`. Copying only `certificate.pem` each time avoids it.

**Cause.** `enroll` merges the directory's stored list. That list can come from an earlier `enroll` and revoke the live key.

**Failed attempt.** Merging only the list of a directory with a key [lost revocations at a key change](key-change-discards-stored-revocations.md).

**Fix.** Only [the unused key's serials](restored-key-merges-an-unused-revocation.md) are removed.

**Test.** `test_renewal_after_an_unused_key_keeps_the_earlier_certificate_of_its_key`.
