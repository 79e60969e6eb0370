# The audit trail had no time or author for a trial that yielded

- **Found by:** two independent model testers.
- **Symptom:** the `cancel` event had null fields, so `fedauc audit --since` omitted it.
- **Cause:** the leader cancelled the trial without an author.
- **Fix:** the leader is the author, as it is of an erasure by the retention period.
- **Cost:** none.
- **Test:** `test_only_a_trial_without_a_quorum_soon_yields_to_a_daily_job`.
