# A replica of a discarded history reports that it is ready

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester, with real processes.

**Symptom.** After a restore, a paused replica with 60 discarded versions resumed on a link of 5 Mbit/s. Its `/readyz`
gave 200 until it stopped, after 46 s. Before [stopping needed a new confirmation](resumed-leader-stopped-live-replica.md), that took 4 s.

**Cause.** The status omits `Follower._has_diverged`, and readiness compares the commit indexes of two histories.
The leader sends its window of entries again after the rejection, and `is_divergence_confirmed` is queued behind them.

**Fix.** A follower is shown as `recovering` until its log matches the leader's up to the entries that it has committed
since a `recover`. The leader sends no entries between `has_diverged` and the confirmation.

**Cost.** In a cluster that has used `recover`, a follower is not ready until a new leader's first append request matches.
In the case above, `/readyz` now gives 503, but the replica still stops only after 46 s and 28 MB.

**Test.** `tests/replication/test_diverged_follower_status.py`.
