# A short sample made a member load all its rows

- **Found by:** an independent model tester.
- **Symptom:** After a trial of two rounds, a member's peak rose from 0.55 to 2.9 GiB for 16 million rows. A member with
  15% of `card_window` needed more than one with 19%.
- **Cause:** If the samples did not fill a job's limit, `select_sample` gave their size as the files' row count. The
  plan for the second read divided by it. The short sample also stayed in memory during that read.
- **Fix:** The count is the samples' size only if no sample lacks a row. A second read takes the planned size, and only
  a third doubles it. The short samples are released first. See [member memory](../../decisions/member-memory.md).
- **Test:** `test_larger_job_extends_the_samples_only_to_its_own_size` and the test after it, in
  `tests/member/test_sample_memory.py`.
- **Cost:** None. The script's peak is now 870 MiB.
