# A follower in a crash loop could stop a job

- **Found by:** an independent model tester, on real processes.
- **Symptom:** one of three replicas was killed and restarted every 3.1 s, and a round took about 3 s. In two of three runs, no version
  committed for 70 s. With rounds of 1 s or 2 s, the job finished.
- **Cause:** each failure started an epoch, whose collection ended just after the next failure, but before its detection. The leader then asked
  the same follower to screen. Only the choice of the helper considered failures. A follower that dies of the screening itself would do
  this at any period.
- **Fix:** a follower that has failed during two screenings screens nothing until the next commit. Another follower does, or else the helper,
  as when that follower is down.
- **Rejected:** the existing `failure_count` also rises for all peers in a partition, which would weaken the screening without a need.
- **Test:** `test_screener_that_fails_in_every_epoch_is_replaced_until_a_commit` in `tests/rounds/leader/test_epochs.py`.
- **Cost:** with three replicas, such a version is screened in large groups. Each version can still lose two epochs.
