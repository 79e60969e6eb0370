# A revoked operator revoked others through a partitioned follower

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester. The call failed, but the follower kept the serials, and the leader committed
them after the partition.

**Cause.** `RefuseSerials` needs no leader, and a replica accepted it for ever once it had received a majority's lists.

**Fix.** For each request, the replica exchanges lists with a majority under a new nonce, and then checks the operator.
The leader confirms a `Revoke` only after the same exchange, because a follower's list can lag behind its log. An
operator's revocation of itself skips that second exchange, since it closes the connection.

**Test.** `tests/coordinator/test_revocation_exchange.py`.

**Cost.** One more round trip between replicas for each of the two requests; not measured. A partitioned replica learns
a revocation only after the partition.
