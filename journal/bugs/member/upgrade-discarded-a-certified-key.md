# An upgraded member discarded a key that the authority had certified

- **Found by:** an independent model tester of the fix for [a stolen next key](renewal-requested-a-stolen-key.md).
- **Symptom:** a member of 0.5.0 was down while its renewal was signed, and was upgraded. A manual renewal before the next job then
  certified a key that no longer existed. With that certificate, the member did not start.
- **Cause:** the member overwrote every `next-key.pem` that names no requester, and `enroll` certifies a name's newest key.
- **Fix:** a member keeps such a file if its current key replaces no other, because no revocation can then precede it.
- **Still open:** a member with a later key cannot tell the file's age, and replaces it. File times were rejected, because a copy
  of the directory changes them. See tests/known_issues/test_pending_renewals.py.
- **Cost:** a file of 0.5.0 that is left in a directory is still requested if the directory gets the first key of another name.
- **Tests:** `test_upgraded_member_keeps_the_key_of_an_undelivered_renewal`,
  `test_next_key_that_names_no_requester_is_replaced_after_a_revocation`.
