# Two operators can both revoke the other

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** With 10 ms between three sites, two operators revoked each other at once. In 3 of 3 trials, both calls were
refused and both operators were revoked. No order of the two calls gives that.

**Cause.** Each replica judges `RefuseSerials` by the lists that it has merged, and stores the serials afterwards. Two
replicas therefore each accept one request, and the leader commits the union.

The leader also checked the operator of a `Revoke` only against applied entries.

**Fix.** A follower adds only the serials of replicas: their cutoffs, and the certificates of the connected ones. Only the leader adds the others,
in one step with its check of the operator. It limits a request's `read_index` to the entry at which it checked the operator.

**Failed attempt.** Serials that took effect only with their log entry were also ordered across a failover, but
[an upload delayed them by 41 s](revocation-behind-uploads.md).

**Cost.** Without a leader, an unconfirmed revocation of a member, worker host or operator has no effect until it is repeated.

**Still open.** If a leader fails before its peers receive its list, the next one can accept the opposite revocation, and both apply once the lists merge.
The authority can then enroll an operator again.

A replica's revocation cannot wait for the leader, because a stolen one would never accept it. If it overlaps the revocation
of its operator, its entry can be the later one. One that starts after that confirmation is refused.

**Tests.** `tests/coordinator/test_mutual_revocation.py`, and an expected failure in `tests/known_issues/test_operator_revocations.py`.
