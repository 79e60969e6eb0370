# The procedure in `recover --help` elects no leader

> Superseded in whole or in part by [Generations in the replicated log](../../decisions/generations-in-the-log.md).

**Found by** an independent model tester, with real processes.

**Symptom.** One replica never restarted, one is missing, and one is an empty replacement. The help, also that of 0.3.0,
asks for `recover` only on the replacement. No leader is elected, and `fedauc status` names the missing step.

**Cause.** An empty replica [now waits](restore-elected-stale-machine.md) for a log on which `recover` was used.

**Fix.** The help names every `recovering` replica of the majority, as the manual and the upgrade notes do.

**Cost.** The procedure of 0.3.0 still elects no leader. The replacement cannot distinguish the survivor from a stale machine,
so allowing that procedure would bring back the loss of a backup's versions.

**Test.** `tests/replication/test_recover_help.py`.
