# `/readyz` gives 200 before any worker listens

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** A follower restarted with a `member_port` that was in use, so no worker could start. It was ready for 0.2 to 0.6 s,
and the `curl` command of the rolling restart printed `ready` after 4 of 10 restarts.

**Cause.** `WorkerPool.describe_unavailability` reports a worker only after three exits or `START_TIMEOUT_SECONDS`,
and readiness has no other check of the workers.

**Fix.** Readiness requires a heartbeat from every current worker, which the new field `ReplicaStatus.has_listening_workers`
reports. Elections do not use it. A replica is now also unready while it replaces a worker.

**Test.** `tests/coordinator/test_replica.py`.
