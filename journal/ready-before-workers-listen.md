# `/readyz` gives 200 before any worker listens

**Found by** an independent model tester. Open; 0.3.0 has it too.

**Symptom.** A follower restarted with a `member_port` that was in use, so no worker could start. It was ready for 0.2 to 0.6 s,
and the `curl` command of the rolling restart printed `ready` after 4 of 10 restarts.

**Cause.** `WorkerPool.describe_unavailability` reports a worker only after three exits or `START_TIMEOUT_SECONDS`,
and readiness has no other check of the workers.

**Fix to try.** Require a first heartbeat from every worker for readiness, but not for elections.

**Test.** `test_replica_is_not_ready_before_a_worker_listens` in tests/known_issues/test_worker_host_operations.py.
