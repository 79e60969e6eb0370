# `enroll` certifies a revoked key although a majority responds

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester, in 2 of 2 runs.
Another operator revoked `admin`. With all replicas running, `enroll` renewed the same key without a warning, and a copy of that key
worked with the new certificate. With an expired `admin` certificate, the same happened to another revoked operator. It also renewed a revoked key if one of two
responding replicas had missed the revocation and had no link to the other.

**Cause.** `fetch_revocations` discards each replica's error, and the serials that no majority reports.

**Fix.** The fetch does not use `admin`. The authority issues an operator certificate with a random name, whose key stays in memory.
`enroll` fails if only a minority reports the selected key as revoked. Such serials are not stored, and a revoked replica's are ignored.
A cutoff from a fast clock no longer locks out `admin` (`test_authority_enrolls_admin_after_a_revocation_with_a_fast_clock`).

**Cost.** The holder of a stolen replica key at that replica's address can block renewals until it is revoked. New keys are not affected.

**Test.** `test_enroll_replaces_the_admin_key_that_the_replicas_refuse`, `test_expired_admin_neither_blocks_the_fetch_nor_its_own_renewal`
and `test_enroll_refuses_a_key_that_a_minority_reports_as_revoked` in `tests/cli/test_revocation_fetch.py`.
