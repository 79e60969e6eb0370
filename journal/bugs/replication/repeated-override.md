# A rollback repeated `recover`

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester. A disk snapshot from between `recover` and the start was restored later. The
replica skipped recovery again, and elected a stale peer.

**Cause.** The override is stored on the disk that it vouches for.

**Fix.** The override is void once a peer's log shows an election after it in which this process did not vote.
A second model tester found that it still followed a paused, deposed leader, so such a leader's entries now void it too.

**Still open** if no reachable peer has an entry from after `recover`. Every reachable disk and message then equals
that of the first, intended start, so only state outside the disk could tell them apart. A start option would break the
documented steps, and a boot ID or a deadline would miss a quick rollback.

**Tests.** `test_rollback_does_not_repeat_an_override`; `tests/known_issues/test_undetectable_rollbacks.py`.

**Cost.** None measured. The first form [made a restore wait](restore-ignored-override.md).
