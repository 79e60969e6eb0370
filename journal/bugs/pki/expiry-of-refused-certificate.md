# The expiry gauge reported a certificate that was not in use

**Found by.** Two independent model testers.

**Symptom.** A replica received another replica's renewed certificate, or one read of its own failed. TLS kept the old
one until it expired, but the gauge said 365 days and cleared the alert.

**Cause.** The identity, the signer and each TLS context were cached separately, with different checks. A failed load
was cached as if it had succeeded, so it was never repeated.

**Fix.** They are loaded together or not at all, and a failed load is repeated at the next use.

**Failed attempts.** Sharing the checks but keeping separate caches. A context that was first needed while the files
were inconsistent had no previous value.

**Tests.** `test_identity_and_signer_stay_with_the_context_while_the_files_differ` and
`test_renewal_is_read_again_after_a_failed_read` in tests/pki/test_certificates.py fail without the fix. Both testers'
scripts pass.

**Cost.** While the files are unusable, each handshake reads them again. Not measured.

**An independent model tester's check of this fix.** An encrypted `key.pem` raised `TypeError` and stopped a running
replica. It now counts as unreadable, with a test in the same file. A worker that started while the files were
unusable had no previous credentials, so it served a certificate that was not yet valid, or exited. The fork request now carries
the credentials in use, and TLS contexts are made from the checked contents instead of a second read of the files.
`test_new_worker_uses_the_certificate_of_its_replica` shows it. Only the first certificate of `ca.pem` is trusted now.
Loading one set of credentials takes 2.9 ms instead of 2.6.

The availability test made workers crash by exposing `key.pem`, which no longer affects them. It now lowers the fork server's limit of
open files. Its assertions are unchanged.
