# Two members with repeated fraud rows set the limit on short batches

- **Found by** an independent model tester.
- **Symptom.** A join repeats each fraud row ten times at 2 of 20 members, whose columns have different offsets. In `fedauc simulate`, two seeds give an AUC of .658 and .673,
  against .704 and .680 before the limit followed the median batch. The second job excludes one of the two. The first seed has .706 without the copies, and .691 in 0.3.0.
- **Cause.** `limit_short_batches` weights its median by the declared rows, which include the copies. The two members have 17% of the distinct fraud rows
  but 67% of the declared ones, so they are the median and keep that weight.
- **Fix.** The batches that set the limit also need over a third of the distinct rows. In one process, seeds 2101 to 2105 have a mean AUC of .692 instead of .664,
  and each equals its AUC before the median. The coarse `labour` table keeps .611, against .539 before the median.
- **Failed attempt.** A median weighted by distinct rows alone fixed this table too, but lowered `labour` to .604.
- **Limit.** Members with over a third of the distinct rows and half of the weight still keep the weight of their copies. Their counts resemble those of a coarse table.
- **Tests.** `tests/training/member/test_batches.py`.
