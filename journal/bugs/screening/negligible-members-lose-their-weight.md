# The correlation screen lowered honest members that had no effect on the sum

- **Found by** a model that measured [the cost of the fixes](../../decisions/cost-of-the-0-6-fixes.md). Four of five all-honest `instant_scams` jobs reported one or two members as `excluded`.
- **Cause.** A z-score does not depend on a member's size, and the step rows are the same in every round. So among 1,000 members, some correlate with their error for a long time.
  The three lowest members of one job moved the sum by about 1% of that error or less.
- **Fix.** Lowered members get their weight back, the cheapest first, while their effects add up to less than 3% of the step rows' standard error. Their evidence stays.
- **Result.** In that job, the least mean weight was .43. It is .95 when its recorded products are screened again, and was .95 in a run with a budget of 10%, at the same AUC. Real jobs were not repeated.
- **Cost.** A coalition gets that budget too. A small set with `shared_noise@0.25` keeps .02 to .03 of its weight, instead of .01. With 10%, it kept .05.
- **Left.** A member with constant columns and 1.5% of a class has a real effect, and the limits on norms lower it without this screen too. It keeps about half of its weight.
- **Tests.** `test_only_members_with_a_negligible_total_effect_keep_their_weight_despite_evidence`. The remainder is `test_small_honest_member_with_constant_columns_keeps_its_weight`, an expected failure.
