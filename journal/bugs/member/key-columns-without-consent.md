# A job reads a column without consent by naming it as a key

- **Found by:** an independent model tester.
- **Symptom:** a job with `id_column = "customer_email"` got each member's exact count of distinct addresses, if the member's first job
  had no `id_column`. The member also wrote the name to `consent.toml`, so its owner could not withdraw it. With `has_member_rows`,
  `time_column = "birth_date"` revealed the share of rows on selected days, whatever the consent said.
- **Cause:** the consent had its own list of a job's columns, with a rule for each role, and `read_partition` had another. The first lacked
  `time_column` and a rule's own `id_column`, and allowed any ID until one was pinned.
- **Fix:** `Consent.check_request` checks the `ColumnRequest` that `read_partition` reads, both for a job and for the cache between jobs.
  `ColumnRequest.list_key_columns` is the only list of keys. The ID is pinned only together with the columns. The member's record names the keys.
- **Rejected:** taking the keys of the last cached job as consented in an upgrade. That job may be the one that had no consent.
- **Cost:** a member declines a key that its first job did not have, until its owner runs `fedauc allow --column`. That includes the
  timestamp of a job with `has_member_rows` that ran under 0.5.0. A consent that is written before the first job must list the ID.
- **Tests:** `test_key_column_needs_consent_in_every_role`, `test_withdrawn_key_column_is_not_read_again`.
