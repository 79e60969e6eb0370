# Partly open: an erasure keeps parts of job records, and damages a copy that it overtakes

- **Found by:** the review of the design, and an independent model tester.
- **Symptom:** a job's record keeps its row hashes, and one of releases 0.1.0 to 0.4.0 also its probe rows. A file copy of a replica
  fails `fedauc verify` if an erasure runs meanwhile.
- **Cause:** a tombstone replaces a whole entry in place, and the state cannot be replayed without the job's record.
- **Considered, not built:**
  - Moving the hashes into a chunk. A later comparison reads absent hashes as "no trained row", so every version that is older than the
    retention period would lose its checks.
  - Reading a half-erased chunk in a copy as a tombstone. The copy's metadata is then still newer than its segment, which `verify` cannot
    tell from a truncated log.
- **Why the copy has no fix in `verify`:** an erasure appends an entry. A copy that has read the segment before that, and the metadata after it, has the
  same bytes as a replica that has lost its newest entry. `verify` must refuse that replica, so it refuses the copy. Writing a new segment instead of
  overwriting the old one does not change that. A copy from a file system snapshot is not affected.
- **Why the hashes have no fix:** a later job must recognize each row that its parent, or the promoted version, has trained on or reported on. Whatever
  stored value allows that also confirms a known transaction, which is the leak. Every version must stay usable for a warm start, so that value must stay.
- **Tests:** the expected failures in `tests/known_issues/test_erasure.py`.

## The records of releases 0.1.0 to 0.4.0

- **Fix:** a tombstone can end with a *remainder*, which the application reads instead of the entry. It is the job's record without its probe rows, and without the row digests that no release since 0.5.0 reads.
  The entry keeps its header, so it still equals a copy that is not erased. No version's digest covers a job's record, so the chain is unchanged.
- **Why it cannot lose the record:** a remainder has its own checksum, and a repair accepts either it or the original. The metadata holds it until it is synced in the segment.
- **Rejected without a run:** a redacted copy in a later entry. Every reader of the log would have to look ahead, because the job's versions cannot be applied without its record.
- **Found while writing it:** an archive that 0.5.0 had erased would have kept the rows, because its stored progress was past them. That progress has a new encoding, and the earlier one reads as 0.
- **Tests:** `tests/upgrade/test_erasure.py` on the logs of all releases. The tests of power loss, unreadable blocks and retired logs now include an entry with a remainder, and so does about half of the workload `erasure`.
  Its seeds 0 to 399 had no violation, with 19,150 erased entries.
- **Cost:** a new form of tombstone, which 0.5.0 would read as damage. After an upgrade, the leader reads the erased part of its log once more, and rewrites its tombstones in the archive. An erasure that 0.5.0 committed takes these rows at the first start.
- **Left:** such a record goes by its own date, and not by that of a table that it reused.

## An independent check of the remainders

A model tester upgraded a deployment of 0.4.0 with three jobs, with and without an archive. One replica was down, and the others were killed within 20 ms of storing their tombstones in the metadata.
Then a remainder was damaged on each of two replicas, the third was rolled back in half of the runs, and the cluster was restored from its archive or from one sealed log.
In 12 runs, each replica's other entries kept their bytes, no file had a probe row, and `verify`, three exports and a new job succeeded. In ten of them, that job started warm.

- **A bug, in no release:** zeros from exactly the end of a tombstone's own fields to the end of its remainder left a valid tombstone of the whole entry. The replica then exited at a replay with
  `job 1 is not running`, and asked for no repair. With zeros from one byte later, it repaired the entry. A sector begins at that byte in one of 512 such records.
- **Fix:** a tombstone with a remainder has another prefix. The same damage is now repaired from a peer. Seeds 0 to 199 of the workload `erasure` have no violation.
- **Test:** `test_remainder_that_is_zeroed_from_any_offset_is_damaged`.
- **A second check,** by another model tester, repeated that damage and two of the 12 runs with other seeds. All passed, and so did 600 new seeds of `erasure`.
