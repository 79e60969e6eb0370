# The automatic renewal certified a key that was stolen before a revocation

- **Found by:** an independent model tester.
- **Symptom:** a member's directory was copied while it had `next-key.pem`. After `revoke` and `enroll`, the member requested that
  same key, and the copy connected with the new certificate.
- **Cause:** the member reused any `next-key.pem`, whichever key it was created beside. The authority cannot know the age of a key
  that it has never seen.
- **Fix:** the first line of `next-key.pem` names the requesting key. With any other key in use, the member neither requests it nor
  installs a certificate for it. A second file for that name was rejected, because a crash or a partial copy could separate the two.
- **Cost:** a request that is pending during the upgrade is replaced by a new one, [unless the member has its first key](upgrade-discarded-a-certified-key.md).
  A member of 0.5.0 must delete the file by hand.
- **Tests:** `test_next_key_from_before_a_revocation_is_neither_requested_nor_installed`,
  `test_member_always_starts_with_an_admitted_key_from_after_the_revocations`.
