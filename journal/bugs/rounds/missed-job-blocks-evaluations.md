# A member that had missed a job declined to evaluate its versions

- **Found by** an independent model tester of [the notes of trained rows](../member/evaluation-guesses-trained-rows.md).
- **Symptom.** A member was offline during one job, and trained in the next. It then declined each evaluation of the first job's versions, so their figures lacked its rows.
- **Cause.** The state had only each member's newest update. The leader took every earlier job of that member as one in which it may have trained, and required its note.
- **Fix.** When a job with versions ends, the state records it for each member without an update in it. Such a job requires no note.
- **Cost.** At most 32 job IDs per member. For a job that has left that list, or that ended before a checkpoint of 0.5.0, the member still declines.
- **Test.** `test_member_needs_no_note_of_a_job_that_it_missed`.
