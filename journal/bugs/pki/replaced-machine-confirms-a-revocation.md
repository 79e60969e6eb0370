# A replaced machine confirms the only replica's revocation

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 2 of 2 runs.
After a restore, the revoked old machine ran at the replica's address. `status` refused it, but `revoke 0 --role replica`
reported success. The restored machine then served another operator with the key that was reported as revoked.

**Cause.** `RevokedReplicaConnection` checks no revocation.

**Fix.** The connection refuses a machine that the operator's stored list revokes, if there is evidence of a replacement: the request covers
a later key in the roster that the machine has not revoked, or the stored list has a cutoff that both the request and the machine lack.
The stored list alone is no evidence, because a repeated `revoke` finds its own serials there.

**Cost.** None. If the operator's directory has never reached the replacement, it cannot distinguish it from an unused enrollment,
so every command accepts the old machine.

**Test.** `test_replaced_machine_does_not_confirm_the_revocation_of_the_only_replica` in `tests/cli/test_learned_revocations.py`.
