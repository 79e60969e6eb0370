# Another user's stale lock file blocks every write of a revocation list

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 2 of 2 runs.
`fedauc status` ran as root and was killed during its write. The directory's owner then stored no revocation,
could not renew `admin`, and [certified a revoked key](enroll-discards-fetched-revocations.md).

**Cause.** `lock_revocation_file` opens the remaining file for writing.

**Fix.** The lock file has mode 0644 whatever the umask, and is opened for reading if writing is denied.

**Cost.** None. On NFS, an exclusive lock needs write access, so another user's file must still be deleted there.

**Test.** `test_stale_lock_file_without_write_permission_does_not_block_a_write` in `tests/pki/test_revocation_list.py`.
