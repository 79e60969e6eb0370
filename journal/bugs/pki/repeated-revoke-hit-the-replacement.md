# Repeating an unconfirmed `revoke` revoked the replacement

**Found by** an independent model tester.

**Symptom.** Without a leader, `revoke 1 --role replica` said "repeat the command". A leader needed the replacement, which the repetition then revoked.

**Cause.** The command covers every certificate of the name, and nothing recorded that an earlier one was unfinished.

**Fix.** The roster marks a revocation as pending until it is confirmed. If the name has been enrolled since, the next `revoke` sends
only the pending serials, and exits with an error that says that the new certificate is not revoked. It cannot exit with 0, because the
operator may have meant the new key. The first error also says that a replacement delivers the revocation.

**Test.** `test_repetition_of_an_unconfirmed_revocation_keeps_the_replacement` in tests/cli/test_revoke.py.

**Cost.** In that case, revoking the new key takes two commands, also much later. One more write of the roster, which has a new optional field.
A repetition after a confirmed revocation and a new enrollment is a new revocation, as before.
