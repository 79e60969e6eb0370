# Members with inflated masses dominated a boosting sum's class

- **Found by** a model developer who traced [the excess over the margin](../trees/blocked-features-exceed-the-margin.md).
- **Symptom.** With `ipm_offset@2` in the boosting stage of `instant_scams`, the first rules lowered the validation AUC from .9305 to .9236.
- **Cause.** That table has 20 legitimate rows per fraud row, so the offset gave the attackers' legitimate terms 11 to 21 times the typical mass. The step divides a class by its mass, so members with 22% of the rows held over 80% of it.
  Their norms were within the limits and the credit, because honest members differ much there. The correlation screen needed five rounds.
- **Fix.** `screening/masses.py` clips the largest masses until the sum's is at most 1.25 times the larger of the median member's and the step rows'. It keeps no state, acts in the round itself, and names nobody.
  In the recorded jobs without this attack, that ratio was at most 1.0 with all members, and 1.13 under shared noise. The limit acted in no round of 21 small honest jobs with 2 to 40 members.

| Report AUC on the tuning seeds 77201 and 77202, with the fix of the blocks | Round 10 | Round 40 |
|---|---|---|
| No limit | .9307, .9269 | .9412 in round 35, .9386 |
| A ratio of 1.5 | .9376, .9352 | .9427, .9409 |
| **1.25** | .9390, .9369 | .9438, .9425 |

- **A wrong first form** limited each term's mass to one value. A clipped term keeps that value while its weight falls, so the sum's ratio could stay too high for every limit, and nothing was clipped. The property test found that. The limit now applies to the excess.
- **Cost.** An honest holder of rows that the step rows lack keeps only a fifth of the class's mass, until the rules fit those rows. The screener already had the masses. The leader sees a clipped member's multiplier, which is a coarse function of its mass.
- **An independent model tester measured that cost.** An eighth of one bank's legitimate rows resembled fraud, and the reference lacked them. In six of ten jobs with 4 or 6 members, the bank's mean weight in the stage fell from 1 to between .67 and .80.
  The report AUC was no lower, and the AUC against those rows changed by -.014 to +.004. A hostile member can hold the same rows, so this stays open: `tests/known_issues/test_clipped_masses.py`.
- **Test.** `test_inflated_masses_are_clipped_in_their_first_round`.
