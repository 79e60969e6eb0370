# `enroll` certifies a revoked key although a majority responds (open)

**Found by** an independent model tester, in 2 of 2 runs.
Another operator revoked `admin`. With all replicas running, `enroll` renewed the same key without a warning, and a copy of that key
worked with the new certificate. With an expired `admin` certificate, the same happened to another revoked operator. It also renewed a revoked key if one of two
responding replicas had missed the revocation and had no link to the other.

**Cause.** `fetch_revocations` discards each replica's error, and the serials that no majority reports.

**Fix to try.** Treat `CertificateRevokedError` from a majority as the revocation of `admin`. Fail if a majority refuses the credentials for another applicant's renewal,
or if any replica reports the applicant's key as revoked.

**Test.** `test_enroll_replaces_the_admin_key_that_the_replicas_refuse` in `tests/known_issues/test_revocation_fetch_and_lock.py`.
