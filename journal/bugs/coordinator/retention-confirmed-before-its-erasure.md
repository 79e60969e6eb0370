# `erase --retention-days` exited with 0 before the expired tables were erased

- **Found by:** an independent model reviewer.
- **Symptom:** with an expired table and a follower down, the command printed "no held-out table has been erased", and exited with 0.
- **Cause:** the leader answered before its periodic check had seen the new period.
- **Fix:** the request commits the erasure of the expired tables before it is answered. Retired logs are also checked after every
  erasure, and no longer once per process.
- **Cost:** none.
- **Test:** `test_jobs_keep_their_tables_until_they_end_and_retention_needs_no_command`.
