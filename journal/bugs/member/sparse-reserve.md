# A restored member's reserve had no blocks

- **Found by** an independent model tester of [the fix](restart-on-a-full-disk.md).
- **Symptom.** A member's directory was copied with `cp --sparse=always`, and its disk then filled up. After a restart, the member had no pins, and no record of its 40 updates.
- **Cause.** An empty reserve holds only zeros, so a sparse copy allocates nothing. The member allocated only a missing file.
- **Fix.** It also allocates a file that has fewer blocks than it needs. That keeps the entries.
- **Cost.** None for an allocated file.
- **Test.** `test_sparse_copy_of_a_reserve_is_allocated_again`.
