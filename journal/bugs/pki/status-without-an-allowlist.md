# Open: a restarted replica can show its status to a revoked operator

- **Found by:** the review of the known issues.
- **Symptom:** until it has applied its log, a replica whose copy of the allowlist is lost or outdated answers `GetStatus` for a revoked key. It answers nothing else.
- **Why it has no fix:** a replica that was down during a revocation has the same files as one for which nothing was revoked. Without a leader, it must treat
  both alike. Refusing every operator would hide the status exactly when there is no leader, and each recovery procedure starts with it.
- **Test:** the expected failure in `tests/known_issues/test_access_records.py`.

## A later attempt

- **Rebuilding a lost copy from the log** does not fix the test. In three runs of it, all nine logs had the revocation, and none had stored a commit index that covers it.
  An uncommitted key change may later be discarded, and would meanwhile refuse the key with which the operator has to recover the cluster.
- **A wrong guess:** that a restart replaces the stored copy by the list at an older commit index. A recovering replica reports no commit index, so it keeps the copy. A test with an older log and a newer copy passed unchanged.
- `test_replica_that_missed_a_revocation_refuses_that_operator` shows the case that no file can decide.
