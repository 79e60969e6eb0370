# A reused output directory does not revoke the certificate that it had (open)

**Found by** an independent model tester, in 2 of 2 runs.
A second restore used the first one's output directories, an outdated roster and a clock 10 minutes behind.
The old machine joined as a follower. Unlike in [the general case](restore-cannot-identify-old-machines.md), `enroll` had read its certificate.

**Cause.** `plan_replica_change` does not add the serial of `stored`.

**Fix to try.** If the key changes, add that serial, and select an issue time after that certificate's.

**Test.** `test_reused_output_directory_revokes_the_certificate_that_it_replaces` in `tests/known_issues/test_revocation_fetch_and_lock.py`.
