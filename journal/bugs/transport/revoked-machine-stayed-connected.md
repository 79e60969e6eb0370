# A revoked machine kept its members, disrupted elections and answered operators

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** independent model testers of the operator's tools and of client histories, and an earlier review. After three
replacements the leader had no member. With an earlier revoked machine running, a replacement caused 20 to 39 elections.
`job submit` uploaded the held-out table to a revoked machine. A recovering or lagging replica admitted a revoked member.
Members accepted a revoked replica's masking key.

**Cause.** Only a replica's control port read `revocations.json`. Workers knew only the applied log. Heartbeat connections,
members, operators and newly enrolled replicas knew no revocation.

**Fix.** `Credentials` holds one list, which only grows, and the transport checks it on both sides of every connection.
[deployment.md](../../../docs/operators/certificates.md#revoke-a-name) says how each party learns it. `revoke` informs each replica before it
asks the leader, so the end-to-end test no longer waits for the followers. A replica that knows of its own revocation
closes its members' connections. Lists signed by the authority were rejected, because `Cluster.revoke` has no such key.

**Tests.** `tests/transport/test_revocation.py`, `test_revoked_leader_receives_no_request`, `tests/deployment/test_manual_procedures.py`.

**Cost.** Members and statuses receive the revoked serials, in optional fields. A client's first request waits for a
majority's statuses, for 2 s at most. If a replica is revoked while the others are no majority, the command reports "not
confirmed"; before, it succeeded, and commits stopped all the same. Speed was not measured.

**A later independent model tester** cut off a replica during `revoke`. It never learned its revocation, so its worker host stayed with it.
A replica now adds its own serial once a majority has refused that certificate as revoked
(`test_replica_learns_its_revocation_from_a_majority_of_refusals`). One peer's refusal does not suffice, because that key may be stolen.
The hosts of a machine that reaches no majority [ask the other replicas](../coordinator/revoked-replica-kept-its-hosts.md).
