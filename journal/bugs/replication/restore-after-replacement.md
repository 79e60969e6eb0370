# One old machine stops a restore that follows a replacement (open)

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester, with real processes.

**Symptom.** Replica 0 of three is replaced after the backup. That backup is restored once, by the manual. The restored leader is
paused for 8 s, and the old machine of replica 2 boots before its replacement. Nothing commits, also after all new replicas have started,
until a second `recover`. Nothing is lost. With five replicas, two replacements after the backup do the same. Without the pause, commits continue.

**Cause.** The old machine knows the IDs of those replacements, and the backup does not. After an outage, the process that follows `recover`
counts as lost for any unknown ID of its own.

**Fix to try.** That process keeps adopting IDs without an `override_time`, because a later restore gives its IDs one. This compares no clocks.
It does not help if the discarded history had a `recover`, or after a restart.

**Test.** `tests/known_issues/test_restore_after_replacement.py`.

**Not adopted.** A process could keep adopting IDs without an `override_time` after an outage. That passed this case with three and five replicas,
and 954 simulated schedules. It lets more old machines count as intact and had no independent check, so the wait stays.
