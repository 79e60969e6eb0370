# A second election ends the wait for members

**Found by** an independent tester of the rounds.

**Symptom.** The replicas restarted twice during one round of a job of 4 rounds. A member with a round trip of 0.6 s reconnected within 3 s.
It missed one of the three remaining waiting rounds in one run, and all of them in another. After one restart, it missed none.

**Cause.** From a round's second election, `WorkerDirectory.start_term` gives members no time to reconnect, for the whole term.

**Fix to try.** After later elections, still wait for the members that have an update in the job's newest version.
Limit that by a count of elections, or a member that has just failed can stall the round.

**Test.** `tests/known_issues/test_state_across_epochs.py`.
