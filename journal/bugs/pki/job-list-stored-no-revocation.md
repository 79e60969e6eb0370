# `job list` can succeed without storing the revocations for a restore

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 3 of 3 runs. After another operator's `Cluster.revoke`, the manual's `job list`
reached only the leader. It exited with 0 and gave no warning. A restore from an earlier backup then admitted the revoked operator.
With the followers reachable, the restore kept the revocation.

**Cause.** A client stores a serial once a majority of the replicas has reported it. `_verify_leader` accepts a leader whose peers
do not respond, so a command can succeed with one status.

**Fix.** The client also waits for further peers while the leader has serials that it has not stored, because the fastest peer can lack them.
If any are still missing when it closes, it warns. It does not store them: one stolen replica key could then revoke the other replicas.

**Cost.** Up to 2 s per command while such serials exist and a peer is silent.

**Tests.** `test_job_list_reports_revocations_that_it_cannot_store` in `tests/cli/test_learned_revocations.py`,
and `test_leaders_revocation_is_stored_if_the_fastest_peer_lacks_it`.
