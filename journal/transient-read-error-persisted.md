# An entry stays damaged after a transient read error

**Found by** an independent model tester, with real processes.

**Symptom.** One block of a single replica gave EIO for 4 s. The replica then waited for a peer's copy until its restart,
while `fedauc verify` found every entry intact.

**Cause.** Only `repair_part` removes data from `damaged_parts`. Reads skip such an entry, and `scrub_log` ignores one that verifies.

**Fix.** `reread_damaged_entries` reads damaged entries again in a thread, with 2 s between passes. `scrub_entry` rewrites
one that verifies, because the intact bytes may be in the page cache only.

**Open.** If the error hides a header in both the segment and its index, the gap stays until a peer supplies it or the
replica restarts (`tests/known_issues/test_transient_header_error.py`). Not tried: read such a segment's records again, and link them.

**Test.** `tests/replication/test_transient_read_error.py`.
