# The correlation screen lowered honest members that had no effect on the sum

- **Found by** a model that measured [the cost of the fixes](../../decisions/cost-of-the-0-6-fixes.md). Four of five all-honest `instant_scams` jobs reported one or two members as `excluded`.
- **Cause.** A z-score does not depend on a member's size, and the step rows are the same in every round. So among 1,000 members, some correlate with their error for a long time.
  The three lowest members of one job moved the sum by about 1% of that error or less.
- **Fix.** Lowered members get their weight back, the cheapest first, while their effects add up to less than 3% of the step rows' standard error. Their evidence stays.
- **Result.** In that job, the least mean weight was .43. It is .95 when its recorded products are screened again, and was .95 in a run with a budget of 10%, at the same AUC. Real jobs were not repeated.
- **Cost.** A coalition gets that budget too. A small set with `shared_noise@0.25` keeps .02 to .03 of its weight, instead of .01. With 10%, it kept .05.
- **Left.** A member with constant columns and 1.5% of a class has a real effect, and the limits on norms lower it without this screen too. It keeps about half of its weight.
- **Tests.** `test_only_members_with_a_negligible_total_effect_keep_their_weight_despite_evidence`. The remainder is `test_small_honest_member_with_constant_columns_keeps_its_weight`, an expected failure.

## One round could still start it

A model developer found that an all-honest `instant_scams` job had an AUC of .9413 and a recall of .283, where others have about .952 and .385.

- **Cause.** A bank with constant columns and 0.06% of the legitimate rows had one z-score of about 4.5 in the cells. Others had used up the budget, so it fell to 1/16 at once.
  The next rules aimed at its rows, and it stayed at or near 0 for most of the stage.
- **Fix.** The evidence against an effect of under 5% of the step rows' error changes at a quarter of the rate. A coalition of such members is lowered some rounds later, at the same limit.
- **Result.** In the same job, every member kept its weight, and the figures were .9524 and .387. That run also had the next fix.
  On three unused seeds, every member kept its weight, nobody was named, and the AUCs were .9494 to .9504.
- **Left.** In one of two all-honest `card_window-900k` jobs, a bank with 0.8% of the legitimate rows was lowered in round 101 of 155, and three others followed. They kept 78% to 87% of their weight. The earlier code did the same.
  Limiting a z-score to 3.3, so that one round cannot lower a member, kept them all. But attacks in every fourth or fifth round then cost .012 with a small set and .021 with a large one, so it was not adopted.
- **Test.** `test_one_round_does_not_lower_a_member_with_a_small_effect`.

The expected failure remains. Its member's rows are nearly one point in a fraud pattern, and move the sum by 0.5 to 1.3 of the step rows' errors, at up to 45 times the limits on norms.
A hostile member could hide that pattern with the same rows, so no screen can admit one and not the other. The slow evidence restored it late in one of two runs.

## A low mass in a noisy sum

Two honest investigation units of a regional table had mean z-scores of 1.5 and 0.9, and the test against the sum alone lowered one of them.

- **Cause.** Their fraud is easy, so their mass is near 0, but their privacy noise follows their rows. A contribution then correlates with a sum that is mostly noise.
- **Wrong guess:** that such members hold a signal alone. I was about to turn the test off in noisy sums, which would have left the same bias in the other parts.
- **Fix.** The leader tells the screener each product's noise variance, which follows from public values and the vectors' norms. The screener subtracts the expected part. Both units then kept their whole weight.
- **Test.** `test_large_member_with_a_low_mass_keeps_its_weight_in_a_noisy_sum`.
