# A renewal certifies another replica's key

**Found by** an independent model tester. `enroll 1 --role replica --request --output` was killed, and repeated with ID 2.
The next renewal of replica 1 certified replica 2's key, and replica 1 could not restart with that certificate.

**Cause.** The roster lists the interrupted certificate as the newest of replica 1.

**Fix.** The renewal is refused while its key is the newest of another ID that was enrolled later.

**Rejected.** Skipping that key. If the later enrollment had the wrong ID, the roster is the same, and the renewal would certify a replaced machine's key.

**Cost.** The ID that does not own the key needs `--request` or `--output`.

**Test.** `tests/deployment/test_shared_replica_key.py`.
