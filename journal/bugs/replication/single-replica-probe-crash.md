# A single replica with a damaged entry crashed at every start

**Found by** an independent model tester, before any release had the bug: one flipped bit in an old entry of over 4 KB
gave an `IndexError`.

**Cause.** The probe that detects a lost repair request went to the first peer asked, and a single replica has none.

**Fix.** It goes to each peer asked.

**Test.** `test_single_replica_keeps_running_with_a_damaged_entry` in tests/replication/consensus/test_repair.py.

**Cost.** None.
