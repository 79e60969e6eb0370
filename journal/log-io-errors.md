# Two I/O errors had the wrong effect

Both were **found by** reading, by a model developer and an independent model tester, and are tested with mocks only.

**A repair into an unreadable block stopped the replica.** The kernel reads a block before it changes part of it. After
EIO, if the write's first or last block is unreadable, the write is now extended to whole blocks. The rest of a bad
block becomes zeros, which are repaired as damage. Test: `test_write_into_an_unreadable_block_replaces_the_block`.

**A read error other than EIO failed the job.** It reached the round's code, which takes any exception for one that
every leader would meet. It now stops the replica, so another one continues the job. Test:
`test_read_error_stops_the_replica_and_not_its_caller`.

**Cost.** None without an error.
