# Two operators can both revoke the other

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** With 10 ms between three sites, two operators revoked each other at once. In 3 of 3 trials, both calls were
refused and both operators were revoked. No order of the two calls gives that.

**Cause.** Each replica judges `RefuseSerials` by the lists that it has merged, and stores the serials afterwards. Two
replicas therefore each accept one request, and the leader commits the union.

**Fix.** Partial. Both errors now [state an unknown outcome](refusal-of-a-revoked-operator-hides-the-effect.md), but both operators
are still revoked. Ordering these revocations by the log was not attempted. A serial does not show its role, so the request
would have to name it, and an operator's stolen key could no longer be refused without a leader.

**Test.** `test_two_operators_cannot_both_revoke_the_other` in tests/known_issues.
