# A renewal revokes an earlier certificate of its own key

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester.

**Symptom.** A replica was renewed with `--request` and a roster that lacked its key, and also received the new `revocations.json`.
After a rollback of its disk, it was revoked.

**Cause.** The renewal is the key's first certificate in that roster, so its cutoff covers the key's earlier one.

**Fix.** A directory whose certificate is of the same key keeps its cutoff: `test_renewals_keep_a_certificate_that_only_their_directory_has`.

**Still open** if the directory lacks that certificate too. The inputs of `enroll` then equal those of a replacement with a new key, which needs the cutoff.
See `test_renewal_with_an_outdated_roster_keeps_the_earlier_certificate_of_its_key` in `tests/known_issues/test_replica_cutoffs.py`.

**Failed attempt.** With a cutoff only for `--output` or a directory that has a key, that test passed and eight cases in `tests/deployment` failed,
such as `test_requested_key_revokes_the_old_machine_without_a_roster`. An unrevoked old machine can lose versions, which is worse.
