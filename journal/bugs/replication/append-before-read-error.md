# An unreadable last block stopped a replica at every start

**Found by** an independent model tester, with real processes.

**Symptom.** The last block of a stopped follower's newest segment returns an I/O error after 0.1 s or 1 s.
Each start ends with `Input/output error; this replica stops`. With an immediate error, the block is repaired.

**Cause.** `LogStore.append_entry` avoids that block only after a read has failed. A start reads no synced entry,
so the first append can precede the error of the scrub's read.

**Fix.** The store reads the active segment's last byte when it opens. With real processes, the follower now starts and repairs the block.

**Cost.** A start reads one more block, and waits for its error if it is unreadable.

**Tests.** The cases of `tests/replication/storage/test_read_errors.py` with `is_scrubbed=False`.
