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
- **Tests:** the expected failures in `tests/known_issues/test_erasure.py`.
