# A failed revocation of the only replica cannot be repeated (open)

**Found by** an independent model tester, in 4 of 4 runs. The replica was down during `revoke`. After its start, the repeated
command failed after 30 s, and said that "the only replica serves nobody". It was ready, and served another operator.

**Cause.** The first command marks the certificate as revoked in `roster.json`. The next client therefore refuses the replica, and
no peer exists that could deliver the revocation.

**Fix to try.** Let `revoke` connect to the only replica while its revocation is pending. Say that it serves nobody only after a
confirmation.

**Test.** `test_repeated_command_delivers_the_revocation_of_the_only_replica` in `tests/known_issues/test_stored_revocations.py`.
