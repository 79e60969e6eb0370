# After a crash, no replica exported the last confirmed version

**Found by.** An independent model tester.

**Symptom.** All replicas were killed within half a second after a job. `export --replica --version` found the job's last
version at none of them.

**Cause.** The export stopped at the stored commit index, which a replica saves only when it is idle.

**Fix.** A named version is also searched beyond that index. One replica cannot tell whether such an entry is committed, so
the command warns. Without `--version`, it reads only known commits, as before.

**Rejected.** Syncing the commit index before each report, which adds a sync to every round.

**Test.** tests/client/test_export_after_crash.py.
