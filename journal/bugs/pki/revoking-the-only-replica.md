# `revoke` of the only replica gave the wrong advice

**Found by** an independent model tester. The command asked to be repeated, and the replica served nobody.

**Cause.** A revoked replica stops serving, so it cannot confirm. The manual said that such a revocation is refused.

**Fix.** The command and the manual say that the replica needs a new key. The outage until then remains. A refusal was
rejected, because it would leave no way to revoke that key.

**Test.** `tests/cli/test_revoke.py`.

**Cost.** None.
