# `job list` can succeed without storing the revocations for a restore (open)

**Found by** an independent model tester, in 3 of 3 runs. After another operator's `Cluster.revoke`, the manual's `job list`
reached only the leader. It exited with 0 and gave no warning. A restore from an earlier backup then admitted the revoked operator.
With the followers reachable, the restore kept the revocation.

**Cause.** A client stores a serial once a majority of the replicas has reported it. `_verify_leader` accepts a leader whose peers
do not respond, so a command can succeed with one status.

**Fix to try.** Warn or fail if the leader reports serials that the client has not stored.

**Test.** `test_successful_job_list_stores_revocations_if_it_reaches_only_the_leader` in
`tests/known_issues/test_stored_revocations.py`.
