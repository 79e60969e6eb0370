# Two faults of a log with hundreds of segments

Both were **found by** an independent model tester. The tests are in `tests/replication/storage/test_store.py`.

**A read stopped the replica with `RecursionError`** if about 400 consecutive segments had lost their first slot.
Loading a segment needs the first record of the next one, and loaded that segment recursively. A loop now finds the nearest
known first record, and links the segments backward from it. Test: `test_entries_are_read_if_every_segment_loses_its_first_slot`.

**After a `recover`, elections took 4 to 11 s** with 300 terms in different segments. Each vote request read the term before each
change of term again, and nothing was cached during a repair. The entry before a term's first one is the same in every log that has the term,
so it is now cached once neither entry is a gap. Test: `test_second_vote_request_reads_no_sealed_segment`.

**Cost.** One more integer in memory per term. The first vote request of a process still reads those segments once.
