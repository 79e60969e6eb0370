# Two evaluations, or one amount, revealed a row or a member

**Found by** an independent model tester and a model's design review. `--value chip` and then `--value online` left one fraud row, whose alerts followed by subtraction.
If one fraud row had an amount, `weighted_recall` was that row's alert. The difference of an absent member was documented.

**Cause.** The rules saw one evaluation's segments, all fraud rows instead of those with an amount, and only pairs of totals of one version number.

**Fix.** The leader reads every earlier result of the same weights. `evaluation/differences.py` bounds all linear combinations of the sums, and `evaluation/disclosure.py` compares segments and amounts.
Members count their rows with an amount in the former fifth limb, so the vector's length is that of 0.5.0. [The decision](../../decisions/member-evaluation.md#differences) has the options and what remains.

**Cost.** An evaluation fails if exactly one member differs from an earlier one. An amount takes two more requests to the helper, and a member's sum is limited to 2.9e14. `EvaluationCommitted` has `amount_row_counts`.

**Test.** `tests/evaluation/test_disclosure.py` solves for the differences of random sequences. `test_difference_of_one_member_is_not_opened` runs on replicas.
