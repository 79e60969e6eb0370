# A margin for tables with lookup columns (open)

**Goal.** Nearly every real table has a merchant column, and no margin was stated for one, because no attack had aimed at lookup weights.

**Result.** Four such attacks now exist, and docs/results.md has their figures. Three stay within 0.009. `lookup_noise@2` costs .019 on cards-40k, so the report still states no margin.
It adds twice each merchant's own mass to both classes, with a fixed random sign. The loss arises in the network stage: version 20 has .904 against .932, and boosting recovers a part.

**Cause.** With K merchants, a member's sampling error in the lookup weights has the squared norm K / rows, and the offset about 4. So with thousands of merchants, no norm shows it.
The reference's own error, K / 2,500, hides it in the sum too. The hostile weight stayed above .9 in most network rounds. On a generated table, the loss was .001 to .005 with up to
4,000 merchants, and up to .0215 with 16,000.

**Failed.** `experiments/learning/shrink_lookup_weights.patch` scales the final lookup weights by 0.5, 0.25 or 0 if that clearly raises the validation AUC. The result was unchanged.

**Next.** The offset is the same in every round, and it is aligned with the lookup weights that it has produced. A screening vector along those weights would show each member's
lasting pull, as the proposed values do in the [boosting stage](screening-histograms.md).

`test_offsets_on_many_lookup_weights_stay_within_the_margin` is the expected failure.
