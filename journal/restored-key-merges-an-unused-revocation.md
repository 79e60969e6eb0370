# The renewal of a restored key merges the revocations of a key that never ran (open)

**Found by** an independent model tester, in 2 of 2 runs. `enroll --request` certified a key in `consortium/replicas/1` that was never installed.
The live `key.pem` was then copied there and certified again. The replica received `certificate.pem` and `revocations.json`, and revoked
its own earlier certificate. The next renewal changed the key, and with only its `certificate.pem` the replica did not start.

**Cause.** `enroll` merges the list of any directory with `key.pem`, also if it wrote that list for another key.

**Fix to try.** For a replica without a log, merge the list only if the stored certificate is of the certified key.

**Test.** `test_renewal_of_a_restored_key_keeps_its_earlier_certificate` in `tests/known_issues/test_merged_revocations.py`.
