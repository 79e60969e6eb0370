# A key change discards the stored revocations

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 3 of 3 runs. A replica, a member and an operator ran in their directories in `consortium`,
and had stored another operator's revocation. `enroll --request` advised deleting `key.pem`, and then replaced `revocations.json` with the authority's list.
After a restart, the recovering replica answered a revoked operator, and the member and the operator accepted a revoked replica.

**Cause.** `enroll` takes a directory without `key.pem` for unused, and does not merge its list.

**Fix.** `enroll` merges every directory's list, [except an unused key's serials](restored-key-merges-an-unused-revocation.md).

**Rejected.** Taking a `log` directory as a sign of use: `init` creates one, also in a directory that is only copied.

**Test.** `test_key_change_with_a_request_keeps_the_stored_revocations` in `tests/deployment/test_stored_revocations.py`.
Each of 27 mutations of the merge, the cutoff and the lock fails a test.
