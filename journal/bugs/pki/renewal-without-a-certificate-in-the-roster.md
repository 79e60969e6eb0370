# A renewal for a member without a certificate in the roster ended `job submit`

- **Found by** an independent model tester, who read the code of uncertified enrollments.
- **Symptom.** An operator directory was restored from a backup that lacked a member, whose key had since been replaced. The operator enrolled that member again, which kept its key.
  Once it requested a renewal, every `job submit` started its job and then exited with a `KeyError`. No other member's renewal was signed either.
- **Cause.** `sign_renewals` compares the requester with the name's newest certificate, and expected one for each name in `members`. An uncertified enrollment adds none.
- **Fix.** Without a certificate, the roster knows no newer key, so the request is signed unless the allowlist refuses it. The other readers of `certificates` already accept such a name.
- **Cost.** None.
- **Test.** `test_member_that_a_restored_roster_has_no_certificate_of_is_renewed`, which failed with that `KeyError`.
