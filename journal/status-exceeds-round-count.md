# A job's status counts more rounds than its total

**Found by** an independent model tester. 0.3.0 repeats no round.

**Symptom.** After a repeated round, `job status` and `job report` print `finished, 4 of 3 rounds`, and the progress shows `round 4/2`.

**Cause.** `Job.round_count` is the limit at submission, and repeated rounds do not raise it.

**Fix.** A version that reaches the limit without ending its job raises `round_count`. It has no cost.

**Test.** `tests/rounds/test_repeated_rounds.py`.
