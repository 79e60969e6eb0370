# A member of a closed attempt is reported as missing

**Found by** an independent model tester of the rounds.

**Symptom.** All members answered a job's first round, which was repeated. The leader and two members then stopped, and the job failed.
Its report said that the two were "missing for the whole job", although the log lists their updates. Without the failover, they were `too_slow`.

**Cause.** `MemberOutcomes.add_repetition` ignores the attempt's updates, and `propose_record` does not commit the pending
data reports before a `RoundRepeated`.

**Fix.** `add_repetition` marks the attempt's members as connected and clears their declines. The pending reports precede a `RoundRepeated`.

**Test.** `tests/rounds/leader/test_participation_tracker.py`.
