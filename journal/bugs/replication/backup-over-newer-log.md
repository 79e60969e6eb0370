# Nothing tied an entry to its predecessor

**Found by** an independent model tester, in two forms. A backup with an uncommitted version, copied over a replica's
directory, changed that committed version. And with one header damaged on two replicas after a failover, the third
answered "missing" for its intact copy, so the cluster stayed down.

**Cause.** A start joined any segments, and a gap took the term of the next header, which the holder of the copy had
never seen.

**Fix.** Each header names its predecessor's term. The last entry defines the log, and an earlier entry without a proof
becomes a gap that a peer's header confirms or replaces (`replication/storage/chain.py`). The metadata's commit index has a
term, so it does not apply to another history's segments. `verify` reports both mismatches.

**Failed attempts.** Cutting the log at the mismatch was rejected, because it could delete the only copy. The first
version failed in 3 of 3,000 schedules: a replaced entry's slot survived a power loss, and a misdirected slot was taken
for a segment's first. A scripted test then showed that a torn gap could count as durable behind an earlier gap.

**Formats 1 and 2** name no predecessor. But every release begins a term with an empty entry, so an entry with data follows
one of its own term, and that now counts as its link. With such headers, the workload `files` failed in 21 of 1,000 schedules
before, and in 2 after; its segments hold 8 entries. Tests: `tests/replication/storage/test_chain.py`.

**Limits** for those formats (`tests/known_issues/test_log_format_2.py`).

- A backup that ends at a segment's end is still joined if the next segment begins a term, as in those 2 schedules. The same
  files arise if that term's leader had inherited the backup's entries, so no check of one disk can detect it. An attempt made that
  boundary a gap, for a peer's header to fill. But the peers have the same boundary. After 40 restarts of all replicas, it repaired the copy 34 times,
  and spread the uncommitted entries to intact replicas 5 times, 3 of them to all.
- The second form remains if the two terms are not consecutive. The former leader's copy is uncommitted, and the same files arise if a term in between replaced it,
  and that term's only entry is the one with the damaged headers. Accepting the copy would then change a committed entry.
  Consecutive terms exclude that, and [are repaired](adjacent-lost-headers.md).

**Tests.** `tests/replication/storage/test_chain.py`. The workload `files` changes or loses a committed entry in 25
of 500 schedules on the replication package of 0.3.0.

**Cost.** Log format 3, and one more slot read per segment at a start (not measured).
