# Two models' threads get each other's row limits

- **Found by:** two independent model testers, from the code.
- **Symptom:** two threads that called `create_member_plan` for 1,000 members got wrong row limits in 123 of 500 trials. The boosting stage's
  noise and weights use those limits, and two jobs that resume after an election call it at once.
- **Cause:** `TrainingEngine` serves all models, and cached one plan's ceiling totals in two attributes, which it read several times per call.
- **Fix:** the totals are a cached property of the plan. The engine's other cache, of the coordinator's rows, is read once and replaced whole.
  The module-level caches of the training code are keyed by all their arguments.
- **Cost:** none.
- **Test:** `test_row_limits_are_unaffected_by_another_plan_at_any_point_of_the_call`.
