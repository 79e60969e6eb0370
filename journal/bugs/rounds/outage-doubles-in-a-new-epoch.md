# An outage doubles in the first round of an epoch

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** One member of six was down. The others paused for 20 s, and the helper restarted meanwhile. The next version
came 19.2 s after they resumed, against 0.5 s without the restart.

**Cause.** `RoundTimer._record_quorum` limits the wait for stragglers by the quorum time of the previous round, which is
infinite in a new epoch. A member that has not connected in that epoch counts as a straggler.

**Fix.** If no straggler is connected, the round waits at most `slow_member_timeout_seconds` after its last answer. A member that connects later misses that round.
The leader also keeps the newest quorum time across a job's epochs, which limits the wait for a connected, silent member.

**Second fix.** In a job's or a leader's first round, such a member could still double the outage, because the timer got the same events
as from an upload on a slow link. The timer now asks the link: a long quorum time counts only if transfers waited for seconds, or if the previous round's was as long.

**Cost.** If all members compute for over 6 s, a first round no longer waits for one that answers 6 s after the others. Later rounds do.
Three tests of `test_timing.py` that describe a slow link now say so to the timer.

**Test.** `tests/rounds/leader/test_participation_tracker.py`.
