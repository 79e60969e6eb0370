# Open: an erasure keeps parts of job records, and damages a copy that it overtakes

- **Found by:** the review of the design, and an independent model tester.
- **Symptom:** a job's record keeps its row hashes, and one of releases 0.1.0 to 0.4.0 also its probe rows. A file copy of a replica
  fails `fedauc verify` if an erasure runs meanwhile.
- **Cause:** a tombstone replaces a whole entry in place, and the state cannot be replayed without the job's record.
- **Considered, not built:**
  - A tombstone that carries a redacted record. The header's digest would not cover it, so segments, repairs, transfers and the archive
    each need a second checksum and a new format.
  - Moving the hashes into a chunk. A later comparison reads absent hashes as "no trained row", so every version that is older than the
    retention period would lose its checks.
  - Reading a half-erased chunk in a copy as a tombstone. The copy's metadata is then still newer than its segment, which `verify` cannot
    tell from a truncated log.
- **Why the copy has no fix in `verify`:** an erasure appends an entry. A copy that has read the segment before that, and the metadata after it, has the
  same bytes as a replica that has lost its newest entry. `verify` must refuse that replica, so it refuses the copy. Writing a new segment instead of
  overwriting the old one does not change that. A copy from a file system snapshot is not affected.
- **Why the hashes have no fix:** a later job must recognize each row that its parent, or the promoted version, has trained on or reported on. Whatever
  stored value allows that also confirms a known transaction, which is the leak. Every version must stay usable for a warm start, so that value must stay.
- **Not tried:** rewriting the records of releases 0.1.0 to 0.4.0, which needs the new format above.
- **Tests:** the expected failures in `tests/known_issues/test_erasure.py`.
