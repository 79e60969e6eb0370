# A reopened log forgot its repair

**Found by** an independent model tester. Deleting the files of one running replica at a time, each after the previous
one had reported recovery, destroyed 3 to 18 committed versions.

**Cause.** A start pads a missing segment with zeros, and listed its entries for repair only in memory. After the next
start or reopening, the segment looked complete. A write also created its file, so a deletion just before it left
zeros that nothing noticed.

**Fix.** `needs_verification` is stored before any padding, and cleared after the last repair is synced. A start that
finds it reads every entry, 4 MiB per tick. Until then a follower is `recovering`, no replica is ready, and a leader
hands over after 4 s. Only `FileSystem.create` creates a file. The replica still counts in quorums: otherwise one entry
without any copy would stop all commits.

**Why the simulator missed it.** Its checker read every committed entry after each start, and that read queued the
repair. With the new faults alone, 0 of 200 schedules detected the mutation `forgotten-repair`; without that read, 68 did.

**Tests.** `tests/replication/consensus/test_repair.py`. The workload `files` shows the bug in 173 of 500 schedules
on the replication package of 0.3.0.

**Cost.** Log format 3. After a deleted file, the replica reads its whole log before it is ready: by calculation,
at least 6 s per GiB.
