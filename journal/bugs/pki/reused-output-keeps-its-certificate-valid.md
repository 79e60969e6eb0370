# A reused output directory does not revoke the certificate that it had

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 2 of 2 runs.
A second restore used the first one's output directories, an outdated roster and a clock 10 minutes behind.
The old machine joined as a follower. Unlike in [the general case](../replication/restore-cannot-identify-old-machines.md), `enroll` had read its certificate.

**Cause.** `plan_replica_change` does not add the serial of `stored`.

**Fix.** When a replica gets a new key, `enroll` adds the directory's certificate to a roster that lacks it, and selects a later issue time.

**Cost.** The new issue time can be ahead of the clock. A kill between the deletion of that certificate and the write of the roster
leaves the general case.

**Test.** `test_reused_output_directory_revokes_the_certificate_that_it_replaces` in `tests/deployment/test_outdated_roster.py`.
