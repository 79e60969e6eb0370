# After a crash, no replica exported the last confirmed version

**Found by.** An independent model tester.

**Symptom.** All replicas were killed within half a second after a job. `export --replica --version` found the job's last
version at none of them.

**Cause.** The export stopped at the stored commit index, which a replica saves only when it is idle.

**Status.** Open. Reading beyond that index, with a warning, [exported a discarded version](export-wrote-a-discarded-version.md),
and was undone.

**Rejected.** Syncing the commit index before each report, which adds a sync to every round.

**Test.** tests/known_issues/test_offline_export.py, an expected failure.
