# Two members with repeated fraud rows set the limit on short batches

- **Found by** an independent model tester. Open.
- **Symptom.** A join repeats each fraud row ten times at 2 of 20 members, whose columns have different offsets. In `fedauc simulate`, two seeds give an AUC of .658 and .673,
  against .704 and .680 before the limit followed the median batch. The second job excludes one of the two. The first seed has .706 without the copies, and .691 in 0.3.0.
- **Cause.** `limit_short_batches` weights its median by the declared rows, which include the copies. The two members have 17% of the distinct fraud rows
  but 67% of the declared ones, so they are the median and keep that weight.
- **Untried.** A median that is weighted by the batches' distinct rows.
- **Test.** `test_repeated_fraud_rows_of_two_members_cost_little_auc` in `tests/known_issues/test_frequent_row_quality.py`.
