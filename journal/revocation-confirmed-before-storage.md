# A revocation is confirmed before any replica has stored it outside the log

**Found by** an independent model tester. 0.3.0 admits the member too.

**Symptom.** With 2.5 s per sync, `revoke` succeeded, and all replicas were killed. No `revocations.json` had the serials, and each
replica admitted the member during its recovery. The log kept the entry. This began when the log started to order members' revocations.
An older variant needs only 50 ms per sync: the revocation starts in a partition that lasts over 2 s.

**Cause.** `Revoke` waits for no file. The client's second `RefuseSerials` does, but the client ignores its timeout of 2 s, and sends it
only to the replicas that answered the first.

**Fix.** Open.

**Test.** `tests/known_issues/test_revocation_storage.py`.
