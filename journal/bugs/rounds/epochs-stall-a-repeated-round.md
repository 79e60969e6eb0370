# Epochs stall a repeated round

**Found by** an independent model tester of the rounds.

**Symptom.** In a job of 8 rounds, one member's link fell to 2 kB/s, and a round was repeated. With a revocation every 8 s, or a restart of the
followers' workers every 10 s, no version committed for 60 s, until the run ended. A paused member stalled the round for 34 s.
Before [the wait had two timeouts](repeated-round-omits-a-slow-member.md), the next version took 7 to 10 s.

**Cause.** Each `JobLeader` of a repeated round grants two timeouts from its own start, so no epoch under 12 s can close the round.

**Fix.** The two timeouts count from the attempt, and only under its leader.

**Cost.** In a later epoch, a member that first finishes an older model can miss the round.

**Open.** Epochs within one timeout still stall it, as worker restarts every 5 s did: `tests/known_issues/test_reopened_rounds.py`.

**Test.** `tests/rounds/leader/test_participation_tracker.py`.
