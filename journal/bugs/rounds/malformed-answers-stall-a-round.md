# A round waited for its deadline although every member had answered

**Found by** an independent model tester. The holder of 70% of the fraud rows sent a malformed update. The round waited without a quorum, and nothing mentioned the refusal.

**Cause.** The test for "every member has answered" counted updates and declines, but not refusals. A refused member sends nothing more in that round.

**Fix.** A refusal is an answer. The status and the job's failure name the refused members, with the first one's reason.

**Test.** `test_job_fails_when_malformed_updates_leave_no_quorum`.

**Cost.** Such a job fails at once, so revoking the member no longer continues it.
