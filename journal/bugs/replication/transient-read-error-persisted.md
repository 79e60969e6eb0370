# An entry stays damaged after a transient read error

**Found by** an independent model tester, with real processes.

**Symptom.** One block of a single replica gave EIO for 4 s. The replica then waited for a peer's copy until its restart,
while `fedauc verify` found every entry intact.

**Cause.** Only `repair_part` removes data from `damaged_parts`. Reads skip such an entry, and `scrub_log` ignores one that verifies.

**Fix.** `reread_damaged_entries` reads damaged entries again in a thread, with 2 s between passes. `scrub_entry` rewrites
one that verifies, because the intact bytes may be in the page cache only.

If the error hid a header in both the segment and its index, the same task reads that segment's records again. It accepts a header
only if `chain` links it to the log, as a start would.

**Test.** `tests/replication/storage/test_read_errors.py`.
