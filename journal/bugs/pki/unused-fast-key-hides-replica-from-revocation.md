# An unused key from a fast clock hides a replica from a revocation

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 3 of 3 runs. The result of `enroll --output` with a fast clock was deleted. The command
was repeated with a correct clock, and the replica received `key.pem` and `certificate.pem`. Another operator's
revocation was then confirmed, but the replica stayed ready.

**Cause.** A new key's issue time is after that of the roster's newest key. A key change does not install `revocations.json`, so the
cluster lacks the cutoff that would move `list_serials` past that time. A whole replacement directory is covered.

**Fix.** `list_serials` connects to the named replica, and raises the cutoff to the issue time of its certificate, which the authority signed.

**Cost.** One handshake, or 2 s if the replica is silent.

**Test.** `test_serials_cover_a_running_replica_whose_issue_time_is_ahead` in `tests/cli/test_learned_revocations.py`.

**Still open** if the operator cannot reach that replica, and for `fedauc revoke` with a roster that lacks the key:
`test_revocation_covers_a_key_change_that_follows_one_with_a_fast_clock` in `tests/known_issues/test_repeated_enrollments.py`.

**Failed attempt.** Without the lower bound for a new key's issue time, that test passed and six cases of `tests/deployment/test_outdated_roster.py` with a wrong clock failed.
`enroll` cannot know that the earlier directory is unused. If it was installed, its cutoff revokes any key with an earlier issue time.
