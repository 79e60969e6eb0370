# A reported entry was dropped as torn

**Found by** an independent model tester. A single replica was killed just after it reported a finished job, and one
sector of the last entry was damaged. The next start deleted the version without a message.

**Cause.** Nothing recorded the entry's sync until the next entry, or 0.5 s of idleness.

**Fix.** An index slot is written after its segment's sync and before the acknowledgement, with a checksum seed that
says so. Such an entry is kept, and `status` names it. Each discarded tail is logged with its indexes.

**Limit.** No commit waits for the index's sync. If the power fails within it and every copy of that entry is then
destroyed, the entry is still discarded, with that message. Closing this would cost a second fsync per commit.

**Test.** `test_entry_that_is_damaged_just_after_its_commit_is_not_discarded`.

**Cost.** Log format 3. An uncommitted entry that a majority synced, and of which every copy is destroyed, now needs
`recover --discard-through`.
