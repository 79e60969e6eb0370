# An applied update was recorded as `conflict`

**Found by** a review of the manual. A member repeated an upload on the leader's route. If the first copy counted, its
records said only `conflict`, which means never applied.

**Cause.** The receipt answers the second payload, and the record omitted both digests.

**Fix.** The record names the accepted copy, with the status `accepted`. A conflict with any other payload has
`accepted_digest`. The wire protocol is unchanged, because the leader cannot tell that two masked payloads hold one
update.

**Test.** `test_conflict_with_an_own_copy_is_recorded_as_its_acceptance`.

**Cost.** Records have format 3.
