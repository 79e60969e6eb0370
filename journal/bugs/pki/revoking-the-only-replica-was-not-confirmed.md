# `revoke` of the only replica failed after 32 s, although it took effect

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 4 of 5 runs.

**Cause.** `RefuseSerials` put the revocation in the replica's list. Its next status reported it, and one replica is a majority,
so the client refused the replica before it sent `Revoke`.

**Fix.** A cutoff of the only replica is sent with `Revoke` alone. The tester's script passed 5 of 5 runs.

**Test.** `test_revocation_of_the_only_replica_is_confirmed` in `tests/cli/test_revoke.py`.

**Cost.** The only replica learns its revocation only if it can commit. A repeated command still fails, because it is refused.
