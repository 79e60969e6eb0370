# A resumed leader stopped a live replica after the documented replacement

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester, with real processes. The replaced replica had started once in the discarded
history and twice in the live one: empty, and after `recover`. When the old leader resumed, the live replica that never
restarted exited with "committed log entries differ", and the cluster had no leader. No log was lost.

**Cause.** An empty disk starts with the start count 1. If its peers know that count too, and the new random number is
higher, it does not start again above them. Both histories then reach the count 2, and the random numbers decide whether the
old leader's [confirmation appears current](resumed-leader-stopped-live-replica.md).

**Fix.** The [confirmation](resumed-leader-stopped-live-replica.md) no longer depends on start counts.

**Test.** `test_resumed_leader_does_not_stop_a_replica_that_never_restarted`.
