# A failed revocation of the only replica cannot be repeated

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 4 of 4 runs. The replica was down during `revoke`. After its start, the repeated
command failed after 30 s, and said that "the only replica serves nobody". It was ready, and served another operator.

**Cause.** The first command marks the certificate as revoked in `roster.json`. The next client therefore refuses the replica, and
no peer exists that could deliver the revocation.

**Fix.** The only replica gets its own revocation on a separate connection, which checks no revocation and carries no other change.
A failed command asks to be repeated. A serving replica whose status completes its revocation is shown as unreachable, so `status` exits with 1.

**Cost.** An earlier, revoked machine at the replica's address could confirm that revocation, which is [now fixed](replaced-machine-confirms-a-revocation.md).

**Test.** `test_revocation_of_the_only_replica_can_be_repeated` in `tests/cli/test_learned_revocations.py`.
