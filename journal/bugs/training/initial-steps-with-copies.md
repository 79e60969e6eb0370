# The initial steps clipped each copy of a reference row separately

> Superseded in whole or in part by [Equal rows count as transactions](../../decisions/transactions-as-the-privacy-unit.md).

- **Found by** an independent model tester, in process.
- **Symptom.** Ten copies of a reference row had ten times one row's signal to noise in a cold start's first weights, which every member receives.
- **Cause.** [These steps](initial-steps-without-noise.md) counted rows, where members count distinct rows.
- **Fix.** Copies share one norm limit. The noise and the count of steps follow the distinct rows.
- **Tests.** `test_copies_of_a_step_row_share_one_norm_limit`, and `test_copies_of_few_fraud_rows_give_no_initial_step`.
- **Cost.** A reference with copies can get fewer initial steps. One without copies gets the same steps as before.

## Jobs with another `sum_noise` repeated the noise

- **Cause.** The noise's seed covered only the rows and `seed`. Two jobs that differed only in `sum_noise` had proportional noise, which cancels in a weighted difference
  of their first gradients. `regularization` also scales that noise. No fit to such weights was tried.
- **Fix.** The seed covers both settings, unless both have their defaults. So a default job keeps its first weights.
  With another random stream, `test_members_with_false_patterns_lose_most_of_their_weight_with_sum_noise` had measured a weight of 0.60, against its limit of 0.5.
  Screening [meets that limit only for some streams](../screening/false-patterns-keep-weight.md).
- **Not adopted.** A seed that covers all settings would give new noise for the same gradient when only `rounds` changes, and an observer could average it.
- **Test.** `test_initial_steps_with_other_settings_have_independent_noise`.
