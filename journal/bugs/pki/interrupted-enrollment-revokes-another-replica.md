# An interrupted enrollment for a wrong ID revokes a healthy replica

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 2 of 2 runs.
`enroll 1 --role replica --request --output` was killed, and repeated with ID 2.
The start of that replacement revoked the healthy replica 1, which left no leader.

**Cause.** `_is_unfinished_output` accepts another ID's files, and `write_revocations` keeps that ID's serials.

**Fix.** An enrollment with `--request` discards the list and ignores the certificate of an unfinished `--output` directory without a key.
No process can have used that directory.

**Cost.** None. The roster still lists the interrupted certificate under the wrong ID.

**Test.** `test_replacement_drops_the_revocations_of_an_interrupted_enrollment_of_another_id` in `tests/deployment/test_outdated_roster.py`.
