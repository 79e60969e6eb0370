# The boosting stage could lower the holder of a confirmed pattern

- **Found by** the model developer of [that stage's screens](../../decisions/screening-histograms.md#not-kept), on simulated products.
- **Cause.** The limits on norms compare a member only with the others. The step rows could restore its weight only along the proposed values, and not for its cells.
- **Fix.** The screener regresses the step rows' difference from the sum on each lowered member's effect, over all 16 products. A t-score of 3.5 restores as much weight as closes that difference.
  The earlier attempt required a cosine, which the step rows' error does not allow. The vectors are secret, so an attacker passes only by chance, and then moves the sum towards the step rows.
- **Result.** The simulated holder keeps over three quarters of its weight on five seeds, and under a fifth if the step rows lack its cells.
- **Not shown in a whole job.** In four jobs whose reference had a pattern of about 2% to 9% of the fraud rows, the holder kept 99% or more of its weight before this fix too.
- **Test.** `test_member_keeps_its_weight_only_if_the_step_rows_have_its_unusual_cells`.
  An independent model tester compared it with the expected failure that it replaces. It has the same products, a higher limit on the mean weight instead of the last one, and a control.
