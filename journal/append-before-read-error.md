# An unreadable last block stops a replica at every start (open)

**Found by** an independent model tester, with real processes.

**Symptom.** The last block of a stopped follower's newest segment returns an I/O error after 0.1 s or 1 s.
Each start ends with `Input/output error; this replica stops`. With an immediate error, the block is repaired.

**Cause.** `LogStore.append_entry` avoids that block only after a read has failed. A start reads no synced entry,
so the first append can precede the error of the scrub's read.

**Fix to try.** Read the active segment's last byte when the store opens. `test_start_reads_no_synced_data` must then allow that byte.

**Test.** `tests/known_issues/test_unread_last_block.py`.
