# A deposed leader answers `malformed` for an update that is accepted

**Found by** an independent model tester. The same steps do not show it on 0.3.0.

**Symptom.** The leader's main process was paused during a round. A hostile member sent its update for the new leader to the old
one too, with an empty `helper_key`. The old leader's worker answered `malformed`, and the new leader `accepted`, in three of three runs.
An honest member sends each payload to one leader only.

**Cause.** The [key tag includes the helper's key](malformed-payload-accepted-later.md). `admit_leader_payload` compares it with
the worker's own epoch, which may be older than the payload's, and `Subscriptions.offer_updates` answers at once.

**Fix.** An update with a wrong key tag is held until committed state answers it.

**Cost.** Its member gets `expired` at the next version, instead of `malformed` at once. The test of a payload that is repeated in the next epoch expects that.

**Test.** `tests/rounds/worker/test_subscriptions.py`.
