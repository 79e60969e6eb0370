# A revocation is confirmed before any replica has stored it outside the log

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester. 0.3.0 admits the member too.

**Symptom.** With 2.5 s per sync, `revoke` succeeded, and all replicas were killed. No `revocations.json` had the serials, and each
replica admitted the member during its recovery. The log kept the entry. This began when the log started to order members' revocations.
An older variant needs only 50 ms per sync: the revocation starts in a partition that lasts over 2 s.

**Cause.** `Revoke` waits for no file. The client's second `RefuseSerials` does, but the client ignores its timeout of 2 s, and sends it
only to the replicas that answered the first.

**Fix.** The leader answers `Revoke` only after a majority has replied to `REVOCATION_STORAGE_QUERY`, which a replica answers once its list is durable.
In the original case, and in the partition with 0.5 s and 2.5 s per sync, each restarted replica now refuses the member.

**Cost.** One more round trip between the replicas. While no majority can write the file, `revoke` fails, and so does a `job submit` whose roster has a revocation.

**Still open.** An operator's revocation of its own certificate is confirmed before the write, because the serials close its connection. No fix was tried.
Keeping that connection open would not suffice: `fedauc revoke` must also take the replicas' refusal as the confirmation.

**Tests.** `tests/coordinator/test_revocation_storage.py`, and an expected failure in `tests/known_issues/test_operator_revocations.py`.
