# A restore elected a stale old machine instead of the backup

**Found by** an independent model tester. An old replica that was cut off at version 3 still ran. The empty replicas of
the restore started 12 s before the one with the backup of version 6. The cluster served version 3, and the backup exited.

**Cause.** An empty replica after `recover` accepted any majority with a log, also a log that the operator had not chosen.

**Fix.** `recover` records that the replica knew of no log (`awaits_backup`). It then supports a candidate only after it
has heard all replicas, or a log on which `recover` was used too. In the steps of a plain `recover`, the empty replica runs
first and hears of the surviving log, so they are unchanged.

**Rejected.** An order of the starts in the manual: an operator can miss it. Revoking all old keys in each directory:
`enroll` cannot tell a restore from the replacement of one replica.

**Limit.** A new replica that runs before its `recover` and hears the stale machine is in the state of a plain `recover`.
`test_restore_elects_the_backup_while_a_stale_machine_runs` in `tests/known_issues/test_restore_with_old_machines.py` shows
that as an expected failure: the stale machine leads, and the replica with the backup exits.

**Tests.** `test_restore_waits_for_the_backup_while_a_stale_replica_runs`,
`test_repeated_recover_accepts_the_log_of_a_running_replica`.

**Cost.** One flag in the metadata. An operator who uses `recover` on an empty replica that has never run, beside a
survivor that never restarted and with another replica missing, must repeat it. `status` says so.
