# A cancelled evaluation kept a member out of the next job

**Found by** an independent model tester of the fix for a member's memory. A member with 14 million new rows joined the next job 23 s after the cancellation, and missed two of its five rounds. With 0.5.0 it took 2 s.

**Cause.** An evaluation holds the lock of the partition cache while it reads, so that the samples stay out of memory. Cancelling its task did not stop its thread.

**Fix.** The thread checks before each batch whether its task has ended.

**Test.** `test_member_stops_reading_when_the_evaluation_ends`.
