# A deposed leader answers `malformed` for an update that is accepted

**Found by** an independent model tester. Open. The same steps do not show it on 0.3.0.

**Symptom.** The leader's main process was paused during a round. A hostile member sent its update for the new leader to the old
one too, with an empty `helper_key`. The old leader's worker answered `malformed`, and the new leader `accepted`, in three of three runs.
An honest member sends each payload to one leader only.

**Cause.** The [key tag includes the helper's key](malformed-payload-accepted-later.md). `admit_leader_payload` compares it with
the worker's own epoch, which may be older than the payload's, and `Subscriptions.offer_updates` answers at once.

**Untried fix.** Send no receipt for a wrong key tag, and hold the update until committed state answers it.

**Test.** `tests/known_issues/test_deposed_leader_receipt.py`.
