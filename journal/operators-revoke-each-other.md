# Two operators can both revoke the other

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** With 10 ms between three sites, two operators revoked each other at once. In 3 of 3 trials, both calls were
refused and both operators were revoked. No order of the two calls gives that.

**Cause.** Each replica judges `RefuseSerials` by the lists that it has merged, and stores the serials afterwards. Two
replicas therefore each accept one request, and the leader commits the union.

The leader also checked the operator of a `Revoke` only against applied entries.

**Fix.** `RefuseSerials` adds only the serials of replicas: their cutoffs, and the certificates of the connected ones. All others take effect
through the log. The leader waits for its pending changes, and then checks the operator and proposes in one step. It limits a request's
`read_index` to the entry at which it checked the operator. After the commit, the client makes each responding replica store a majority's list.
With 10 ms between replicas, exactly one operator stayed valid in 6 of 6 trials, against 5 of 6 before.

**Cost.** Without a leader, an unconfirmed revocation of a member, worker host or operator has no effect until it is repeated.
At that delay, `Cluster.revoke` took 0.13 s instead of 0.08 s.

**Limit.** A replica's revocation cannot wait for the log, because a stolen leader would never commit it. If it overlaps the revocation
of its operator, its entry can be the later one. One that starts after that confirmation is refused.

**Test.** `tests/coordinator/test_mutual_revocation.py`.
