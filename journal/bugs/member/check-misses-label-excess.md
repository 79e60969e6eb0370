# `member --check` passes a file that the next job leaves out

- **Found by:** an independent model tester.
- **Symptom:** a file with 20 times the fraud ceiling gave exit status 0, and then a `label_excess` fault in the job.
- **Cause:** the check did not know the ceilings, which only an assignment had.
- **Fix:** `Schema` has the member's current ceilings for that model, from the workers' roster. The newest job's ceilings would have been
  stale after a new enrollment.
- **Cost:** two numbers per member and model in each roster message.
- **Test:** `test_check_applies_the_enrolled_ceilings_as_a_job_does`, `test_schema_has_the_members_current_ceilings_for_that_model`.
