# A manual renewal that crossed an automatic one stopped the member

- **Found by:** an independent model tester.
- **Symptom:** the bank installed a manual `certificate.pem` after an automatic renewal had replaced its key. At its next start the
  member exited with `key.pem is not the key of certificate.pem`.
- **Cause:** the manual certificate overwrote the only copy of the new key's certificate.
- **Fix:** every automatic certificate is written to `renewed-certificate.pem` first, and `Credentials` prefers it to a certificate
  whose key it replaces. Declining the automatic request was rejected: the member would expire if the bank never installed the file.
- **Cost:** one more file in the member's directory, and three more file operations per renewal.
- **Test:** `test_member_always_starts_with_an_admitted_key_from_after_the_revocations`.
