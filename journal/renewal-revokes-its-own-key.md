# A renewal revokes an earlier certificate of its own key

**Found by** an independent model tester.

**Symptom.** A replica was renewed with `--request` and a roster that lacked its key, and also received the new `revocations.json`.
After a rollback of its disk, it was revoked.

**Cause.** The renewal is the key's first certificate in that roster, so its cutoff covers the key's earlier one.

**Still open.** `test_renewal_with_an_outdated_roster_keeps_the_earlier_certificate_of_its_key` in `tests/known_issues/test_replica_cutoffs.py`.
