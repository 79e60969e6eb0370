# An operator accepts the only replica's old machine (open)

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester. After a restore that `consortium/operator` had not contacted, the old machine confirmed
the revocations of an operator and of replica 0. The restored machine then served that operator.

**Cause.** The directory cannot distinguish a replacement from an unused enrollment.

**Failed attempt.** `revoke` failed if the only replica lacked the roster's newest key. The test below passed, but after an unused enrollment
the running replica could not be revoked, which failed two regular tests. In both histories, the operator's files and the responding machine are the same.

**Test.** `test_old_machine_confirms_no_revocation_before_the_operator_reaches_its_replacement` in `tests/known_issues/test_enrollment_limits.py`.
