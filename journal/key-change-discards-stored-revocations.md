# A key change discards the stored revocations (open)

**Found by** an independent model tester, in 3 of 3 runs. A replica, a member and an operator ran in their directories in `consortium`,
and had stored another operator's revocation. `enroll --request` advised deleting `key.pem`, and then replaced `revocations.json` with the authority's list.
After a restart, the recovering replica answered a revoked operator, and the member and the operator accepted a revoked replica.

**Cause.** `enroll` takes a directory without `key.pem` for unused, and does not merge its list.

**Fix to try.** Always merge the list of a member, an operator or a worker host, and that of a replica with a log.

**Test.** `test_key_change_with_a_request_keeps_the_stored_revocations` in `tests/known_issues/test_merged_revocations.py`.
