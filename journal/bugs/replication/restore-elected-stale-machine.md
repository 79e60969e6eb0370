# A restore elected a stale old machine instead of the backup

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester. An old replica that was cut off at version 3 still ran. The empty replicas of
the restore started 12 s before the one with the backup of version 6. The cluster served version 3, and the backup exited.

**Cause.** An empty replica after `recover` accepted any majority with a log, also a log that the operator had not chosen.

**Fix.** After `recover`, a replica with an empty log supports a candidate only once it has heard all replicas, or a log on
which `recover` was used too. A survivor that never restarted and needs such votes is shown as `recovering`, so the manual's
step, `recover` on each `recovering` replica of the chosen majority, selects its log.
A stale leader that resumed from a pause could still copy its log to a new replica before that one's `recover`. So a leader
sends a restarted, empty replica no entry before a quorum has confirmed its term.

**First attempt.** A flag in the metadata applied that rule only if the replica had heard of no log before `recover`. A new
replica that had run once, also after an earlier `recover`, still followed the stale machine. No rule in that replica can do
better: its disk and messages equal those of a plain `recover` beside a survivor. So the operator must act on the chosen log.

**Rejected.** An order of the starts in the manual: an operator can miss it. Revoking all old keys in each directory:
`enroll` cannot tell a restore from the replacement of one replica.

**Limit.** A stale log still wins if every ID runs without the backup, which needs an old machine at the backup's address. That
gives every replica the disks, commands and messages of the loss of two disks, after which the manual promises that the surviving log wins.
So no rule in a replica can refuse it. `tests/known_issues/test_restore_beside_stale_log.py` shows it.

**Tests.** `test_restore_waits_for_the_backup_while_a_stale_replica_runs` (12 of 18 cases fail with the first attempt),
`test_recover_on_a_running_replica_selects_its_log`, `test_log_that_a_resumed_leader_copied_to_a_new_replica_is_not_elected`.
With real processes, a backup of version 6 and a new replica that ran first,
the first attempt served version 3, and the fix version 6 (one run each).

**Cost.** With an empty replacement and a missing replica, a survivor that never restarted now needs `recover` and a restart,
or an empty replacement of the missing replica. `status` says so. An empty replica's copy starts after one more sync of a quorum (not measured).
