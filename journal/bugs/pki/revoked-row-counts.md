# False row counts outlived their revocation

**Found by** an independent model tester. Three of ten members without ceilings declared 30 times their rows in one job. They were revoked, and
enrolled again with true files. Every later job failed, because they had far fewer rows than expected. 0.3.0 has it too.

**Cause.** Only a finished job changed a member's expected rows, and no job could finish.

**Fix.** Revoking a member's certificate discards its expected rows, and a job does not record those of a member that was revoked during it.
The error also names the other remedy, which is to enroll true ceilings.

**Test.** `test_revocation_discards_false_row_counts`.

**Cost.** After a key is replaced, an emptied file of a member without ceilings is not counted as missing in its next job.
