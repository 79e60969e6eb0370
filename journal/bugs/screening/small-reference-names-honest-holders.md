# An all-honest job with 250 reference fraud rows named a member

- **Found by** the attack grid's honest baselines.
- **Symptom.** Four of 100 members each hold a pattern of their own, with 1% of the fraud rows. About one job in four named one of them.
- **Cause.** The step rows should have 1.9 rows of such a member, and have none in 15% of the jobs. The sampling error is estimated from the rows that the reference has, so it
  omits exactly those patterns. The holder's residual was then 3 to 28 such errors.
- **Fix.** A possible pattern is no evidence if the reference should have under five of the member's rows, and its loss is one that rows can have.
- **Failed attempt.** Suppressing only the finding left the evidence count high. One round in which the codec's norm limit lowered the holder's mass then named it for false scores.
- **Tests.** `tests/screening/test_small_reference.py`, and `test_holder_is_named_only_if_the_reference_should_have_its_rows`.
- **Cost.** A hostile member of that size which imitates a holder loses its weight without a finding.
- **Not fixed.** The holders still keep only 0.1 to 0.5 of their weight in such a job, and about 0.55 with 5,000 reference fraud rows. That is the
  [budget for unconfirmed patterns](../../decisions/unconfirmed-patterns.md).
