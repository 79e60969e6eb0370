# Another user's stale lock file blocks every write of a revocation list (open)

**Found by** an independent model tester, in 2 of 2 runs.
`fedauc status` ran as root and was killed during its write. The directory's owner then stored no revocation,
could not renew `admin`, and [certified a revoked key](enroll-discards-fetched-revocations.md).

**Cause.** `lock_revocation_file` opens the remaining file for writing.

**Fix to try.** Open it with `O_RDONLY | O_CREAT`, and set mode 0644 whatever the umask. On NFS, an exclusive lock needs write access, so try that first.

**Test.** `test_stale_lock_file_without_write_permission_does_not_block_a_write` in `tests/known_issues/test_revocation_fetch_and_lock.py`.
