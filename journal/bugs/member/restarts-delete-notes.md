# Restarts during a job deleted the notes of earlier jobs

- **Found by:** an independent model tester, from another one's reading of the code.
- **Symptom:** a member restarted about 130 times during a long trial. It then declined the evaluation of the promoted version, because it had "no record of the rows of job 1".
  The manual promises the notes of the last 128 jobs. Each restart also stored the job's hashes once more.
- **Cause:** a note was named by the version on which the member joined, so each restart added a file. The limit of 128 counts files.
- **Fix:** a member that joins a job again adds its rows to that job's first note. An evaluation already merged all notes of a job, so its results are the same.
- **Rejected:** keeping every note of the newest 128 jobs. That passed the test, but a member that keeps crashing would fill its disk.
- **Cost:** a restart reads the job's note before it writes it.
- **Test:** `test_restarts_in_a_job_delete_no_note_of_the_newest_jobs` in `tests/member/test_trained_rows.py`, which failed on 9 of 10 seeds.
