# A fraud unit's extreme scores were not screened

**Found by** an independent model tester. A member with 8,000 fraud rows and no legitimate row ran `score_extreme`, kept its weight, and was not named.

**Cause.** Clipping lowers the mass of a new pattern's rows, so a clipped class's scores were false only together with the other class's. An absent class never is.
The gap existed for small sums, and [the noise for real rows](../training/noise-for-real-rows.md) extended it to jobs with few large holders.

**Fix.** A member with one class is screened if its mean score is beyond every reference row's, of both classes. A new pattern scores like legitimate rows, and not below all of them.

**Test.** `test_extreme_scores_of_a_single_clipped_class_are_named`. The tester's script passes.

**Cost.** Not measured. False scores within that range still go unnamed for such a member; the limits on the pool's tails apply to them.
An honest holder of a new pattern shares the same scores, so no rule on the scores can name only the liar (`tests/known_issues/test_promotion.py`).
