# A resumed leader of a discarded history stopped a live replica

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester. A leader was paused, and `recover` joined a replica that never restarted with a
replacement. When the old leader resumed, that replica exited with "committed log entries differ".

**Cause.** A follower stops for a leader that reports a quorum's confirmation. At a change of the crash vector, the leader
withdrew that report only for the restarted peers, so the others received a confirmation from before the pause.

**Fix.** A follower reports the conflict in its rejections. It stops only once a quorum has confirmed the leader in a round
that began after that report, and so after the follower's commits.

One run with real processes had no working leader for 171 s. By reading, each part of a large message from the old leader
postponed the election. It no longer does if that leader's history differs.

**Failed attempts.** Withdrawing all confirmations at a change of the crash vector left 3 of 418 simulated runs failing, because a
message can leave before the leader learns of the restart. Also ignoring a confirmation with an older crash vector failed if the replaced
replica had [started as often](replacement-repeated-start-count.md) in the discarded history: crash vectors do not order two histories.

**Test.** `test_resumed_leader_does_not_stop_a_replica_that_never_restarted` (17 of 80 cases fail with the second attempt).

**Cost.** One flag in each append request and rejection. A replica of a discarded history stops a few heartbeats later.

`test_resumed_leader_does_not_stop_a_replica_before_it_hears_the_replacement` delays the replacement's links by 0.12 s.
Only that case detects a leader that accepts a round from before the divergence as its confirmation.
