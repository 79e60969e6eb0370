# `enroll` took a damaged revocation list for an empty one

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** a model's review of the code. With a truncated or unreadable `revocations.json`, `enroll` warned and succeeded.
A restore then lacked the revocations that only this file had.

**Cause.** It read the file as a replica does, which gets the list again from its peers and its log.

**Fix.** `enroll` fails before it changes a key, a certificate or the roster, if the authority's list or that of the output directory cannot be read.
A replica or member [still starts](revocation-file-faults.md).

**Cost.** The operator must restore or delete the file.

**Test.** `test_enrollment_refuses_a_damaged_list_and_changes_nothing` in `tests/deployment/test_stored_revocations.py`.
