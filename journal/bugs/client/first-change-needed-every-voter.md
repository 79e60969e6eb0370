# The first `reconfigure` needed a vote from every replica

**Found by.** An independent model tester, and the known issues.

**Symptoms.** After the upgrade from 0.4.0, one directory without a log, or with a pending `recover`, left the cluster
without a leader, and step 4 failed. A first `reconfigure` also refused to do without one of five replicas.

**Cause.** Such a directory starts sealed. The two restarted voters need its response, and a planned change needs their
leader. And a voter of generation 0 has no voter ID or pinned key until it answers.

**Fix.** If a majority of generation 0 has no leader, the command tells each sealed directory with the replica's original
key to rejoin. It first records that it has lost data, so it counts like a voter with a wiped log. An unreachable voter is
named by its key from the roster and the ID `initial-N`, which only a voter of generation 0 accepts.

**Rejected.** Deciding at the directory's start: one without a log looks like a replacement from `enroll --output`, which
must not vote beside the old machine. Only the authority knows which key is the original.

**Still open.** With three voters, every change needs all three, because each enters a generation as `recovering`. Keeping
a process's trust across generations would change the recovery protocol, and was not tried.

**Tests.** The two `test_first_change_*` in tests/coordinator/procedures/test_change_checks.py.
