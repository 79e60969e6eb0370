# One enrollment with a fast clock hides a replica from later revocations

> Superseded in whole or in part by [A key allowlist in the log](../../decisions/key-allowlist.md).

**Found by** an independent model tester.

**Symptom.** A replica's renewal had a clock 30 days ahead, and was discarded and repeated with a correct clock.
Another operator's revocation of that replica was then confirmed, but the replica stayed ready.

**Cause.** A replica's issue time is after that of the roster's newest certificate for its ID, so all later ones stay ahead of the clock.

**Fix.** Only the first certificate of the newest key is a lower bound, because its cutoff ends there. No cost.

**Test.** `test_revocation_covers_a_renewal_that_follows_one_with_a_fast_clock`.
