# A resumed leader of a discarded history stopped a live replica

**Found by** an independent model tester. A leader was paused, and `recover` joined a replica that never restarted with a
replacement. When the old leader resumed, that replica exited with "committed log entries differ".

**Cause.** A follower stops for a leader that reports a quorum's confirmation. At a change of the crash vector, the leader
withdrew that report only for the restarted peers, so the others received a confirmation from before the pause.

**Fix.** A leader whose term follows a `recover` withdraws it for all followers, until a quorum confirms a later round.

**Test.** `test_resumed_leader_does_not_stop_a_replica_that_never_restarted` (10 of 10 seeds fail without the fix).

**Cost.** After a `recover`, a replica that is catching up when another restarts must store the log up to that restart.
