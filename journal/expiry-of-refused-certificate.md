# The expiry gauge reported a certificate that was not in use

**Found by.** An independent model tester.

**Symptom.** A replica received another replica's renewed certificate. TLS kept the old one, with 10 days left, but the
gauge said 365 days and cleared the alert.

**Cause.** The identity, the signer and the TLS contexts were loaded with different checks, and the identity's did not
compare the key. The signer was loaded only at its first use, which failed if the files were inconsistent at that
moment.

**Fix.** One function checks the files for every use. The identity comes from the signer, which is cached whenever a
context is.

**Tests.** `test_identity_and_signer_stay_with_the_context_while_the_files_differ` in tests/pki/test_certificates.py
fails without the fix. The tester's script passes.

**Cost.** Three more `stat` calls per handshake; not measured.
