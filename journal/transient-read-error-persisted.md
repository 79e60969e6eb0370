# An entry stays damaged after a transient read error

**Found by** an independent model tester, with real processes.

**Symptom.** One block of a single replica gave EIO for 4 s. The replica then waited for a peer's copy until its restart,
while `fedauc verify` found every entry intact.

**Cause.** Only `repair_part` removes data from `damaged_parts`. Reads skip such an entry, and `scrub_log` ignores one that verifies.

**Open.** Not tried: scrub damaged entries again at an interval, and pass verified content to `repair_part`.

**Test.** `tests/known_issues/test_transient_read_error.py`.
