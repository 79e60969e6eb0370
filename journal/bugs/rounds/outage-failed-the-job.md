# An outage of six hours failed the running job

- **Found by:** a model developer in the fault campaigns, and again by an independent model tester.
- **Symptom:** after all replicas had been down for `round_deadline_seconds`, or had restarted with a clock that far ahead, the new
  leader failed the job at once. So did a commit that had waited that long for the archive. A trial could likewise yield a second after a
  failover, while its members reconnected.
- **Cause:** the deadline counted time in which no leader could have committed a version.
- **Fix:** a job fails only once its leader has served for ten minutes, or for the deadline if that is shorter, and never while its
  version waits for the commit. A trial's 10 s count from the start of the term.
- **A second case:** members that restart during an outage of the archive wait for a read, so no version is proposed, and the job still failed.
  `LogWaits` now detects any proposal or read that is unanswered for a minute, and the ten minutes count from its end.
- **Rejected:** counting only the time with a leader restarts the deadline with each process, so a job without a quorum could wait for ever.
- **Cost:** a job without a quorum can fail up to ten minutes later. Elections at shorter intervals postpone its failure.
- **Tests:** `tests/rounds/replica/test_deadlines.py`.
