# A malformed payload is accepted in the next epoch

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** After two failed range checks, a valid update of the member was answered `malformed`. The helper restarted, the
member sent the same bytes again, and they were `accepted`. An honest member never repeats a payload in another epoch.

**Cause.** `MAX_FAILED_CHECKS` counts per epoch, and a payload on the helper's route does not depend on the epoch's key.

**Fix.** The key tag includes the helper's key, and is part of the payload that a receipt's digest covers. So that payload is
refused in every other epoch. This holds on the leader's route too, where a weak X25519 key gave the same masks in all epochs.

**Cost.** It changes the unreleased member protocol 4.

**Test.** `tests/rounds/worker/test_subscriptions.py`.
