# A read error deleted synced entries that the index lacked

**Found by** an independent model tester, by reading. With EIO on the last segment, and an index without its newest
slots, as after a power loss, a start or `recover` truncated the segment after the last slot.

**Cause.** Any readable index counted as proof of the log's end, but no commit waits for its sync.

**Fix.** A start deletes no byte of a segment that gave a read error; it fails instead.

**Tests.** `test_read_error_deletes_no_entry_that_the_index_lacks`,
`test_transient_read_error_during_recover_deletes_no_entry`.

**Cost.** A replica with a lasting read error after its last indexed entry does not start until its log is moved away,
or the segment is replaced with a copy of its readable sectors.
