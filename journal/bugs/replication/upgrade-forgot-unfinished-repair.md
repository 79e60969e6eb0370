# An upgrade forgot an unfinished repair

**Found by** an independent model tester, by reading. A log of format 2 with a damaged committed entry opened as
complete, so its replica could be ready until the scrub reached that entry.

**Cause.** Only format 3 stores `needs_verification`, and its default is false.

**Fix.** The write that converts the metadata sets it.

**Test.** `test_upgrade_finds_an_unfinished_repair`.

**Cost.** The first start after the upgrade reads the whole log before the replica is ready (not measured).
