# A deposed leader gave 200 on `/readyz`

**Found by** an independent model tester, who measured about 2.5 s. In three repetitions, a leader that was cut off from its peers
was ready for 0.2 to 1.2 s after its successor had begun to serve.

**Cause.** A leader trusted its own role, which changes only at its timeout. A follower in its minority trusted it too.

**Fix.** A replica is ready only if a majority answers as leader or follower in the leader's term. Three repetitions gave no such 200.

**Test.** `tests/coordinator/dashboard/test_readiness.py`.

**Cost.** On the leader, and on a follower of five replicas, `/readyz` and `/metrics` take one more round trip, or 1.5 s without a majority.
