# A renewal certifies another replica's key (open)

**Found by** an independent model tester. `enroll 1 --role replica --request --output` was killed, and repeated with ID 2.
The next renewal of replica 1 certified replica 2's key, and replica 1 could not restart with that certificate.

**Cause.** The roster lists the interrupted certificate as the newest of replica 1.

**Fix to try.** A renewal skips a key that was later certified for another name.

**Test.** `test_renewal_ignores_an_interrupted_enrollment_of_another_replicas_key` in `tests/known_issues/test_enrollment_limits.py`.
