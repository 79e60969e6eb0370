# `job check` accepted a reference table that equals the held-out table

- **Found by:** an independent model tester, as a lead.
- **Symptom:** `job check` found no fault in a job that `job submit` refused.
- **Cause:** Only the submission selected the report and reference rows.
- **Fix:** The check calls the same `encode_table`, without consuming its chunks.
- **Test:** `tests/client/jobs/test_holdout_checks.py`.
