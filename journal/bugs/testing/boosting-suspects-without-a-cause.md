# The history checker refused the suspects of an oversized boosting sum

- **Found by** an independent model tester, with `simulate --audit`, two live replicas and a hostile member among 17.
- **Symptom.** The run exited with 1, because a boosting version had all members as suspects "without a cause".
- **Cause.** That sum's norm was implausible, which is a documented cause. The checker accepted it only in jobs without reference rows, but the boosting stage tests the norm in every job.
- **Fix.** The checker also accepts it in a boosting version. It cannot recompute the step rows' norm, so it does not check that limit.
- **Test.** `test_norm_of_a_boosting_sum_can_make_all_members_suspects`.
