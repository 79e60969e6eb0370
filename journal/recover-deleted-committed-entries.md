# `recover` deleted committed entries after a read error

**Found by** an independent model tester. A segment returned EIO only while `recover` ran, which cut the log from
version 43 to version 3 without a message.

**Cause.** It kept unreadable entries only up to the metadata's commit index, which lags by a whole job.

**Fix.** It refuses if an unreadable last entry is recorded as synced or committed, unless `--discard-through` names it.

**Test.** `test_loss_of_own_committed_entries_needs_their_last_index`.

**Cost.** A backup whose index is newer than its segment, which `verify` rejects, needs that option.
