# With two live replicas, small hostile members were named late or never (partly fixed)

**Found by** an independent model tester, with `fedauc simulate` and 300 members. Of 15 with extreme scores, 8 or 9 were never named.
Nor were 3 of the 4 that had reversed labels and 32 rows of each class.

**Cause.** A finding needs a member's own products. A small member got them only as a suspect, which needed a loss of weight that its group of 512 rows prevented.

**Fix.** Batches of 32 rows have unmasked scores. With two live replicas, those now make a member a suspect, at its full weight, if both classes are misranked
and reversed, or if a mean is outside the members' typical range. The evidence for a finding is unchanged. The history checker accepts the new cause.

**Result.** All 15 with extreme scores are named in their third or fourth round, and so are 3 of the 4 with reversed labels. No honest member is named.

**Test.** `tests/screening/test_score_suspects.py`.

**Cost.** An honest member with reversed labels is screened alone, so the helper sees its products. Time was not measured.

## Extreme scores of one class, in a sum without noise

**Cause.** Scores were false only above twice the gradient's mass plus the reference's mass. The table's largest coefficient is bounded, so
extreme scores implied a mass of .66, against a limit of .85 to .95.

**Fix.** The reference's mass is not added for an unclipped update with one class whose mean score is outside the reference's range.

**Result.** A member with 32 fraud rows is named within five rounds on 8 of seeds 51001-51010, against none before. With `fedauc simulate`, it is
named in its third hostile round on three seeds of three, against none before.

**Test.** `test_fraud_unit_with_extreme_scores_is_named_without_sum_noise`.

**Cost.** None was found. The final weights were bit-identical in 48 honest jobs in which a member with one class had rows at or far beyond the other class.
In five honest jobs with over 160 members with one class, and 250 reference fraud rows or slow holders of patterns that the reference lacks, no mean was outside the range.

If the classes overlap, true scores have over half of the largest mass, so twice the gradient's mass was still out of reach: .66 against .46. Such a mean now needs only the
ratio of 1.2 that the scores' noise explains. `test_fraud_unit_with_extreme_scores_is_named_if_the_classes_overlap` was the expected failure, and passes.

## Open

`tests/known_issues/test_unnamed_members.py` shows both.

- **A small member's reversed gradient, with true scores.** With 32 of 512 rows, it gives its group 7/8 of the honest mean, whichever member of that size sent it.
  So one round's products cannot name it. Smaller groups without a cause would expose honest members. **Failed attempt:** each member's mean mass over its random groups.
  On six seeds, the attacker's was the lowest: .09 to .13 below the median's after 16 rounds, as a sum of both classes' ratios. But an honest member's was .05 to .11 below it without an attack,
  so no threshold separates them. After five rounds the ranges overlap too.
- **Reversed labels with 33 fraud rows.** That member never became a suspect. Three replicas name it only in its 13th round. [One cause is fixed](reversed-labels-with-full-weight.md).
  **Failed attempt:** a reversal of two standard errors instead of three. It named that member on 9 of 10 seeds instead of none, but also an honest holder of a pattern with 40 fraud rows on 5 of 20 instead of none.
