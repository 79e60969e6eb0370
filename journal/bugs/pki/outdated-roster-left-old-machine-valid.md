# A restore with an outdated roster left an old machine valid

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester.

**Symptom.** A replica was replaced after the backup of `consortium/operator`. A restore with that backup did not revoke the
replacement, so two machines could vote under one ID, and confirmed versions could be lost during a partition.

**Cause.** A new replica directory revoked only the serials that `roster.json` listed.

**Fix.** Its list also has a cutoff just before the first certificate of its own key. A replica's issue time is after the cutoff of the
roster's newest key for its ID, because the operator may not know that cutoff.

**Tests.** `tests/deployment/test_outdated_roster.py`. Two tests that compare whole revocation lists now expect the cutoffs too.

**Still open** if the roster lacks the old key and the clock is also behind that key's issue time: [no offline rule can order the two](../replication/restore-cannot-identify-old-machines.md).

**Cost.** About 20 more serials in every party's list for each restored replica.
It can also [revoke a restored replica](restore-revokes-its-own-replicas.md) after a fast clock, or [a key's earlier certificate](renewal-revokes-its-own-key.md).
The fix stays, because neither loses a version.
