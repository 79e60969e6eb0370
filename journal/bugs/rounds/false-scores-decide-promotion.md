# One member's scores blocked or forced a promotion

**Found by** an independent model tester. One member of 20, with 20% or 30% of each class, shared one extreme score per class.
It blocked every promotion of a good model, or forced that of a model trained on a leaking table. It was not named.

**Cause.** One or two scores [were never screened](../screening/screened-and-summed-weights.md). And the members' AUC trimmed only the worst
tenth of the weight, although a hostile set may have 39%, and may lie in both directions.

**Fix.** `screening/robust_auc.py` caps the weights, so that 5% of the members have about 15%. It then lowers the weight of
each group whose mean rank differs from the others' by more than sampling error and their usual differences. If 5% of the members
could be 40% of a class's holders, a cap could favor them, and there is none.

**Failed attempt.** Without the cap, members whose scores differ by a shift of 0.3 deviations hid a liar with 39%: the
estimated separation was up to 2.6 times the true one, or negative.

**A regression, found by the test suite.** With three fraud holders, an honest one was an outlier in some versions only. The estimate jumped
between 0.83 and 0.91, which blocked a good warm start. Two compared versions now share their weights, and in a consortium of up to ten, a class needs five holders to have outliers.

**What remains.** These are ratios of the estimated to the true separation, for normal scores, seven kinds of false scores from 5% of the members
with 39% of the weight, and five seeds. An objection needs less than 0.6 of the table's separation.

| Members | 40,000 fraud scores | 1,000 |
|---|---|---|
| 12 | 0.99 to 1.12 | 0.54 to 1.33; without a lie, 0.79 to 1.32 |
| 20 or 300 | 0.82 to 1.35 | 0.74 to 1.31 |
| 1,000 | 0.97 to 1.13 | 0.45 to 1.65 |

So false scores can still tip a close comparison, above all where most members have about one fraud row. A member whose scores are too good is not named.

**Test.** `tests/rounds/policy/test_member_auc.py`.

**Cost.** The cap discards precision, which the returned effective row count states. With few fraud rows, an objection therefore needs a larger difference.

## Attempts to keep a liar from tipping a comparison

One member of 12, with 39% of the weight, shifts its scores by the amount that lowers the estimate most. The goal is half of the tolerated loss, or .005. With 15 liars among 300 members, the shift is .002 already.

| Attempt | The largest shift of each seed |
|---|---|
| Unchanged; five seeds | 0 to .012 |
| A cap of 8.5% instead of 15% | The same, because no cap is below two equal shares |
| A tolerance of one standard error instead of two; of half of one | .002 to .016; .001 to .016. The honest estimate's deviation rises from .009 to .012 |
| Unchanged, as the difference of two versions; ten seeds | Median .007, worst .013 |
| Also lower members whose *change* between the versions is unusual (`experiments/paired_member_auc.patch`) | Median .005, worst .008. If the members' differences change between the versions too, worst .010 |

None meets the goal, and no rule can remove the effect. The liar's scores are those of an honest member on whose rows the new model is slightly worse. A rule that ignores it ignores each such member, and so also a fall that all share.
For the same reason, a member with one class and ordinary false scores cannot be named: a new pattern has those scores.
