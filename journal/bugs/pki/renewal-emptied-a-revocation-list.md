# A renewal removes serials from a stored revocation list

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 3 of 3 runs. Replicas ran in `consortium/replicas/ID`, and another operator had
revoked `bob` through the API. `enroll --role replica` emptied their `revocations.json`. After a restart, they answered `bob`
for as long as they were recovering. 0.3.0 refused him, and so does this release without the renewal.

**Cause.** `enroll_applicants` replaces the directory's file with the authority's list. The running process does not write it
again, because its own list is unchanged. The log restores the serials only after the recovery.

**Fix.** `enroll` writes the union with the directory's list, for every role, and selects an issue time that this union does not cover.

**Test.** `test_renewal_keeps_the_revocations_that_its_directory_has_stored`.

**Cost.** The list is encoded once per applicant instead of once per command: 28 s of CPU time instead of 9 s to enroll 3,000 members with 600 revocations,
and 50 s instead of 6 s to renew them (single runs on a loaded machine).
The first fix also kept all those encodings, which took 1,004 MiB instead of 82. Each is now encoded at its write: `test_enrollment_holds_no_revocation_list_per_member`.
