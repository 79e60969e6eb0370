# Two I/O errors had the wrong effect

Both were **found by** reading, by a model developer and an independent model tester, and are tested with mocks only.

**A repair into an unreadable block stopped the replica.** The kernel reads a block before it changes part of it.
Extending the write to whole blocks, with zeros for the unreadable rest, was undone: an independent model tester showed that a
transient error then erases committed entries. After a read error in a segment, a repair now waits in memory until every entry in its
blocks has a verified copy, and then writes those blocks whole. Test: `tests/replication/storage/test_read_errors.py`.
A segment's last block is written with zeros after the segment's end, which a truncation then removes. After a read error, the next append
begins a segment, an index is replaced by a new file, a metadata file is emptied before its write, and a start leaves an unreadable
unsynced entry to the repair. A write into a bad block that no read has met still stops the replica, as any failed write does.

**A read error other than EIO failed the job.** It reached the round's code, which takes any exception for one that
every leader would meet. It now stops the replica, so another one continues the job. Test:
`test_read_error_stops_the_replica_and_not_its_caller`.

**Cost.** Without an error, a start reads the header of each unsynced entry once more. After one, a waiting entry can be fetched more than once.
