# Two I/O errors had the wrong effect

Both were **found by** reading, by a model developer and an independent model tester, and are tested with mocks only.

**A repair into an unreadable block stopped the replica.** The kernel reads a block before it changes part of it.
Extending the write to whole blocks, with zeros for the unreadable rest, was undone: an independent model tester showed that a
transient error then erases committed entries. After a read error in a segment, a repair now waits in memory until every entry in its
blocks has a verified copy, and then writes those blocks whole. Test: `tests/replication/test_unreadable_block.py`.
**Still open** for a segment's last, partial block (`tests/known_issues/test_unreadable_last_block.py`), and by reading for an index,
the metadata, and the unsynced entries that a start rewrites.

**A read error other than EIO failed the job.** It reached the round's code, which takes any exception for one that
every leader would meet. It now stops the replica, so another one continues the job. Test:
`test_read_error_stops_the_replica_and_not_its_caller`.

**Cost.** None without an error. After one, a waiting entry can be fetched more than once.
