# A new epoch forgot the refused updates of its round

**Found by** a model reviewer, by reading the code. It was shown on the state machines, not on separate processes.

**Symptom.** Malformed updates left a round without a quorum. After an election or a worker's failure, the job waited until its deadline instead of failing with the reason.

**Cause.** Only the leader's memory holds an open round's refusals, and each epoch starts without them. A member with a `malformed` receipt did not answer again.

**Fix.** Under a new helper key, the member computes a refused update again, as it does an unanswered one.

**Test.** `test_malformed_updates_stay_answers_in_a_new_epoch`.

**Cost.** One more update per refused member and new epoch.
