# A truncated older segment went unnoticed

**Found by.** An independent model tester.

**Symptom.** A follower's first segment was truncated to 0 bytes. After 45 s, it still reported ready.

**Cause.** The periodic check compared only the newest segment's size.

**Fix.** The store remembers each sealed segment's size, from its start or from the sealing, and checks all of them.

**Cost.** One `stat` per segment at each check.

**Test.** `test_truncation_of_any_segment_is_noticed` in tests/replication/storage/test_store.py.
