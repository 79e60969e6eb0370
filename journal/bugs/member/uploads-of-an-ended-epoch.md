# Members finished the uploads of an ended epoch first

**Found by** a run on separate machines with 3,000 members and five replicas.

**Symptom.** After a new epoch in a counting round, the previous helper and leader received uploads at their links' full rate for another 10 to 40 s. A replica that kept a role received both epochs' uploads in turn.

**Cause.** A connection sends its messages in order, and nothing removed one that waited for credit. A new leader's `Subscribe` waited too, if that replica had been the helper.

**Fix.** With a new term or helper key, a member withdraws the uploads of which it has sent no byte, and lowers its demand. A reconnection in the same epoch withdraws nothing.

| Seconds from a crash to the next commit, for a round of 8.8 s; three seeds in the deterministic simulator | Before | After |
|---|---|---|
| The helper | 25.4, 26.1, 25.8 | 13.2, 13.5, 13.2 |
| The leader | 15.3, 12.5, 16.6 | 12.7, 12.3, 13.2 |

**Rejected.** Closing the connections at the replica would also cover members of 0.5.0, but costs a handshake per member at the worst time.

**Cost.** None. Members of 0.5.0 behave as before.

**Tests.** `test_new_epoch_does_not_wait_for_the_uploads_of_the_previous_one`, `test_uploads_are_withdrawn_only_when_their_epoch_has_ended` and the property test `test_discarding_a_message_loses_no_other`.
