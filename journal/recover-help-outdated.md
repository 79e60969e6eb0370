# The procedure in `recover --help` elects no leader

**Found by** an independent model tester, with real processes.

**Symptom.** One replica never restarted, one is missing, and one is an empty replacement. The help, also that of 0.3.0,
asks for `recover` only on the replacement. No leader is elected, and `fedauc status` names the missing step.

**Cause.** An empty replica [now waits](restore-elected-stale-machine.md) for a log on which `recover` was used.

**Open.** The help must name every `recovering` replica of the majority, and the upgrade notes the changed procedure.

**Test.** `tests/known_issues/test_recover_help.py`.
