# Two requests to revoke ignored a role

**Found by.** Two independent model testers.

**Symptoms.** After any revocation of a serial, every analyst's submission failed with `Revoke is refused`. And
`Cluster.revoke` accepted a replica's serial, which left a voter that its peers refused.

**Cause.** Every directory gets a copy of `revocations.json`, and each submission repeated it. Only the roles of revoked
names were checked, not those of serials.

**Fix.** Only an operator repeats the serials. `Cluster.revoke` compares its serials with the replicas' certificates in the
roster and in the handshakes.

**Rejected.** Checking at the leader. A roster repeats the serials of replicas that earlier releases revoked, and a refusal
would fail each of its submissions after a restore.

**A stopped replica.** An operator without the roster could still revoke the serial of a replica that it could not reach. The leader's
contacts have each voter's certificate, also across restarts, so `GetKeys` now returns those, and the client compares them too. That costs
one read for each request with a certificate's serial. A leader that has lost `contacts-1.json` learns the certificate from any peer that has it.
Refusing every serial while a replica is unreachable was rejected, because it would block the revocation of a stolen key during an outage.

**Tests.** tests/coordinator/api/test_key_requests.py. The tester's script for the analyst ran in an adapted copy. Its
evaluation is now accepted, and then fails as it should, because the members have no new rows. The copy allows exactly that failure.

**An independent check.** On a cluster, an operator without the roster was refused a stopped replica's serial, and could still revoke a member's.
