# A slow member that reconnects can miss every waiting round

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** One of four members had a round trip of 2 s, so it took part only in the four waiting rounds. The leader's
worker host was renewed in the first of them. In three runs, the member was in 0, 1 and 0 versions. Each model was
promoted, and two reports called the member too slow. After a restart of the leader, it was in 2, 3 and 2 waiting rounds.
Without either, it was in all four in three runs. A renewal cost one round at a round trip of 1 s, and none at 0.6 s.

**Cause.** `compute_round_deadline` gives a member without a subscription the `connect_deadline`, which is 5 s after the
job's start. From then on, waiting rounds close without it while it moves to another worker or leader.

**Fix.** A waiting round also counts `connect_timeout_seconds` from an election and from the member's disconnection, but
never beyond two `slow_member_timeout_seconds` from its start. A hostile member could already take that long by reconnecting.

**Result.** The member was in 3, 3 and 4 waiting rounds after a renewal. A reconnection that took longer than
`connect_timeout_seconds` still lost rounds.

**Second fix.** Until its handshake ends, the leader cannot tell that member from one that is down, but it does see a handshake. Each start
and end of one now restarts the timeout for the members that disconnected in the last 20 s, within the same two timeouts. The former expected failure
gave the timer no handshake, and now does. An allowance of five times the member's answer time was rejected without a trial: a new leader knows no such time.

**Cost.** An absent member delays the waiting rounds until 5 s after its disconnection, and after a round's first election.

**Test.** `tests/rounds/leader/test_participation_tracker.py`.
