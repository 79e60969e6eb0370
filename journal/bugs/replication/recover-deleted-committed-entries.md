# `recover` deleted committed entries after a read error

**Found by** an independent model tester. A segment returned EIO only while `recover` ran, which cut the log from
version 43 to version 3 without a message.

**Cause.** It kept unreadable entries only up to the metadata's commit index, which lags by a whole job.

**Fix.** It refuses if an unreadable last entry is recorded as synced or committed, unless `--discard-through` names it.

A second independent model tester showed that this was incomplete: with EIO on the index too, opening the log had
already truncated the segment. A start and `recover` now fail before any change in that case.

**Tests.** `test_loss_of_own_committed_entries_needs_their_last_index`,
`test_transient_read_error_during_recover_deletes_no_entry`.

**Cost.** A backup whose index is newer than its segment, which `verify` rejects, needs that option. A replica with
lasting read errors in both its newest segment and its index needs its log moved away.
