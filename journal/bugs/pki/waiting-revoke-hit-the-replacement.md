# A waiting `revoke` also revoked the replacement

**Found by** two independent model testers, before any release had the bug. `revoke` waited for a leader while the operator
enrolled and started the replacement. The roster still listed it as valid, so the next `revoke` could stop the cluster.

**Cause.** The command compared the cluster's serials with those that the roster had at its start.

**Fix.** It reads the roster after the cluster's answer.

**Test.** `test_revocation_keeps_a_replacement_that_is_enrolled_while_it_waits` in `tests/cli/test_revoke.py`.

**Cost.** One more read of `roster.json`; not measured.
