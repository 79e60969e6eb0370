# A repeated request ID returned its cancelled job

- **Found by:** an independent model tester.
- **Symptom:** a leader resigned while it committed a staged job. After that job was cancelled and the replica led again, each
  repetition of the command returned the cancelled job, for up to six hours.
- **Cause:** the staged request was removed only by a commit in the same term, so its attempt ID made each new submission look like a retry.
- **Fix:** staged requests end with the term.
- **Cost:** a replica that leads again prepares the job again, as any other new leader does.
- **Test:** `test_staged_job_ends_with_the_term_of_its_leader`.
