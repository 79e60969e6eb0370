# After a restart, applied updates were answered `expired`

**Found by.** An independent model tester, before any release had the bug.

**Symptom.** After a plain rolling restart, 24 of 24 applied updates got that receipt.

**Cause.** To refuse revoked members during recovery, workers got the roster as soon as they started. That was before
the checkpoint was restored, so it was empty, and nothing sent it again.

**Fix.** Restoring a checkpoint sends the roster again.

**Tests.** `test_workers_get_the_roster_of_a_checkpoint_that_is_restored_after_their_start` in
tests/rounds/state/test_record_reader.py fails without the fix.

**Cost.** None.
