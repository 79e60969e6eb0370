# A second election ends the wait for members

**Found by** an independent model tester of the rounds.

**Symptom.** The replicas restarted twice during one round of a job of 4 rounds. A member with a round trip of 0.6 s reconnected within 3 s.
It missed one of the three remaining waiting rounds in one run, and all of them in another. After one restart, it missed none.

**Cause.** From a round's second election, `WorkerDirectory.start_term` gives members no time to reconnect, for the whole term.

**Fix.** A round's first four elections restart the wait for each member with an update in the job, or for all before its first version.
The newest version's members would be too few, because a prompt round omits the slow ones.

**Cost.** If a member fails during a job and elections are under 5 s apart, a waiting round commits after the fifth election instead of the second.

**What remains.** After a fifth election, a reconnecting member can miss waiting rounds (`tests/known_issues/test_slow_reconnection.py`).
A new leader cannot tell it from a failed member, so without a limit the round would never commit.

**Test.** `tests/rounds/leader/test_participation_tracker.py`.
