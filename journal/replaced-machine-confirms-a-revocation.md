# A replaced machine confirms the only replica's revocation (open)

**Found by** an independent model tester, in 2 of 2 runs.
After a restore, the revoked old machine ran at the replica's address. `status` refused it, but `revoke 0 --role replica`
reported success. The restored machine then served another operator with the key that was reported as revoked.

**Cause.** `RevokedReplicaConnection` checks no revocation.

**Fix to try.** Exempt only the certificates that this revocation is the first to cover, and refuse a key that a later one has replaced.

**Test.** `test_replaced_machine_does_not_confirm_the_revocation_of_the_only_replica` in `tests/known_issues/test_revocation_fetch_and_lock.py`.
