# An older copy of the roster could not revoke later certificates

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester. The cause of each case was that only `roster.json` was consulted.

| Symptom | Fix |
|---|---|
| A member that was enrolled after the copy could not be revoked | `revoke` asks the log for its serials |
| A repeated `revoke` said "confirmed", and missed a later certificate | It asks the log too |
| `enroll` certified a revoked key that the copy lacked | It checks the serial of the certificate beside that key |

**Tests.** `test_stale_roster_revokes_later_names_and_keys` and
`test_repeated_revocation_covers_a_certificate_that_the_roster_lacks` in `tests/cli/test_revoke.py`.

**Cost.** Without a leader, `revoke` of a misspelled member fails after its timeout instead of at once.
