# A failed `reconfigure` left copies that got later tables and were never erased

- **Found by:** an independent model tester.
- **Symptom:** after a failed `reconfigure --archive`, the leader wrote a later table to that store. A pending replica copied it too.
  `fedauc erase` exited with 0.
- **Cause:** a preparation lasted for the rest of the leader's term, and nothing recorded that the copy existed.
- **Fix:** a preparation ends with the command's connection. A replica records each such copy in `pending-copies-1.json` before the copy
  gets an entry. `erase` names it and exits with 1, until a generation names it or the operator declares it deleted.
- **Rejected:** a log record of the copy, which cannot be committed while the old archive is unreachable. A timer instead of the
  connection, which would restart the copying on a slow link. Erasing the copy automatically, because a deleted directory and a missing
  mount look alike, so the declaration is needed anyway.
- **Limit:** a restore replaces the replicas' records. The command therefore also keeps one in the authority's directory, and after a
  restore only an `erase` with that directory names the copy.
- **Cost:** one synced file write per copy. `erase` also names a copy that happens to hold no table.
- **Test:** `test_confirmed_erasure_leaves_no_row_in_any_file`.
- **Rerun:** the tester's case with a new replica stopped one follower, which no longer fails a change to four replicas. Another model
  tester adapted it in two ways: the change also removes a replica, or the command is killed while it copies. Both also fail if the new
  replica gets a later table. Before the fix, it had 9 chunks after the command, and 19 after a later job and a confirmed erasure. With
  the fix, it keeps 9, and `erase` names it and exits with 1. After the finished change, it has none, and `erase` exits with 0.
