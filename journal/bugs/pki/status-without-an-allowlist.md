# Open: a restarted replica can show its status to a revoked operator

- **Found by:** the review of the known issues.
- **Symptom:** until it has applied its log, a replica whose copy of the allowlist is lost or outdated answers `GetStatus` for a revoked key. It answers nothing else.
- **Why it has no fix:** a replica that was down during a revocation has the same files as one for which nothing was revoked. Without a leader, it must treat
  both alike. Refusing every operator would hide the status exactly when there is no leader, and each recovery procedure starts with it.
- **Test:** the expected failure in `tests/known_issues/test_access_records.py`.
