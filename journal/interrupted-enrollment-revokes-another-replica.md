# An interrupted enrollment for a wrong ID revokes a healthy replica (open)

**Found by** an independent model tester, in 2 of 2 runs.
`enroll 1 --role replica --request --output` was killed, and repeated with ID 2.
The start of that replacement revoked the healthy replica 1, which left no leader.

**Cause.** `_is_unfinished_output` accepts another ID's files, and `write_revocations` keeps that ID's serials.

**Fix to try.** Discard the stored list of an unfinished `--output` directory, which no process has used.

**Test.** `test_replacement_drops_the_revocations_of_an_interrupted_enrollment_of_another_id` in `tests/known_issues/test_revocation_fetch_and_lock.py`.
