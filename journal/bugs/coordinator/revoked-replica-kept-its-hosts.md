# A revoked replica that reached no peer kept its worker hosts

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester; it was a known issue without a test.

**Symptom.** After a confirmed `revoke`, the host went on serving the old machine, so it never dialed the replacement.

**Cause.** A host learned revocations only from its replica, which learns its own only from a majority's refusals.

**Fix.** A host also receives the other replicas' lists, and adds each serial that a majority of all replicas reports.
A host that reaches no majority cannot learn it.

**Test.** `test_host_leaves_a_revoked_replica_that_reaches_no_peer` in `tests/coordinator/workers/test_worker_hosts.py`.

**Cost.** One idle connection from each host to each other replica's control port. Where that port is closed, the host
dials it every 1 to 2 s, and serves as before.
