# The initial steps clipped each copy of a reference row separately

- **Found by** an independent model tester, in process.
- **Symptom.** Ten copies of a reference row had ten times one row's signal to noise in a cold start's first weights, which every member receives.
- **Cause.** [These steps](initial-steps-without-noise.md) counted rows, where members count distinct rows.
- **Fix.** Copies share one norm limit. The noise and the count of steps follow the distinct rows.
- **Tests.** `test_copies_of_a_step_row_share_one_norm_limit`, and `test_copies_of_few_fraud_rows_give_no_initial_step`.
- **Cost.** A reference with copies can get fewer initial steps. One without copies gets the same steps as before.

## Jobs with another `sum_noise` repeat the noise (open)

The noise's seed covers the rows and `seed`. So two jobs that differ only in `sum_noise` have proportional noise, which cancels in a weighted difference
of their first gradients. No fit to their weights was tried. `tests/known_issues/test_row_privacy.py` has the expected failure.

**A seed that also covers the settings closes this, but was not adopted.** With that random stream,
`test_members_with_false_patterns_lose_most_of_their_weight_with_sum_noise` measures a weight of 0.60, against its limit of 0.5. It measures 0.62 with
the present stream and about 1% more sum noise. So screening meets that limit only for some streams, and needs a fix first.
