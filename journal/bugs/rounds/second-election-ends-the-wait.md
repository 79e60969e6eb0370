# A second election ends the wait for members

**Found by** an independent model tester of the rounds.

**Symptom.** The replicas restarted twice during one round of a job of 4 rounds. A member with a round trip of 0.6 s reconnected within 3 s.
It missed one of the three remaining waiting rounds in one run, and all of them in another. After one restart, it missed none.

**Cause.** From a round's second election, `WorkerDirectory.start_term` gives members no time to reconnect, for the whole term.

**Fix.** A round's first four elections restart the wait for each member with an update in the job, or for all before its first version.
The newest version's members would be too few, because a prompt round omits the slow ones.

**Cost.** If a member fails during a job and elections are under 5 s apart, a waiting round commits after the fifth election instead of the second.

**Second fix.** Two parts of the limit were avoidable.

- Every election counted, also one whose leader failed before it had a quorum. Now an election counts only if its term has a `MembersReported`.
  A new leader proposes that record when a round with a quorum stays open for an absent member. A leader that cannot commit it could not have
  committed the version either, so the wait still ends. No format changes.
- The exemption lasted for the whole term, so all waiting rounds of the next 5 s closed without the member. It now ends with its round.

That costs one small log entry after an election. With a failed member and elections under 5 s apart, each waiting round now takes five
of them (two if the member has no update in the job), where one term used to commit all.

**What remains.** After four leaders have waited in one round, the fifth does not, so a member can miss that round (`tests/known_issues/test_slow_reconnection.py`).
No rule avoids it. Take any rule under which a round commits although a member has failed and each term lasts 4 s. Let it commit in term *n*.
A member that needs 4.5 s to reconnect has sent the same, nothing, up to that moment, and misses the round although term *n* lasts.

**Test.** `tests/rounds/leader/test_participation_tracker.py`.

**Independent check.** Three real replicas had 12 members, two of them of 0.5.0, and the leader was paused every 5 s. With one member cut off, a job of five rounds took 55 s,
and no round took over five pauses. With a member that was reachable for one second in three, it took 7 s, and each version had all members.
