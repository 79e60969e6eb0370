# A resumed leader of a discarded history stopped a live replica

**Found by** an independent model tester. A leader was paused, and `recover` joined a replica that never restarted with a
replacement. When the old leader resumed, that replica exited with "committed log entries differ".

**Cause.** A follower stops for a leader that reports a quorum's confirmation. At a change of the crash vector, the leader
withdrew that report only for the restarted peers, so the others received a confirmation from before the pause.

**Fix.** A leader whose term follows a `recover` withdraws it for all followers, until a quorum confirms a later round.

That alone left 3 of 418 simulated runs failing, because a message can leave before the leader learns of the restart. So a
follower also ignores a confirmation whose crash vector is older than its own.

One run with real processes had no working leader for 171 s. By reading, each part of a large message from the old leader
postponed the election. It no longer does if that leader's history differs.

**Limit.** If the replaced replica started at least as often in the discarded history as in the live one, the old leader's
crash vector can be the newer one, and the live replica can still exit (`test_resumed_discarded_leader.py`).

**Test.** `test_resumed_leader_does_not_stop_a_replica_that_never_restarted` (10 of 10 seeds fail without either change to the follower).

**Cost.** After a `recover`, a replica that is catching up when another restarts must store the log up to that restart.
