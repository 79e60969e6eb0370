# A network with constant scores failed the job, and honest members were named

**Found by** an independent model tester, with `hidden_sizes = [8, 4, 2, 1]`: `OverflowError` in round 2.

**Cause.** A layer of one unit can start dead. All rows then have the same gradient, so the reference's sampling error, which is the
screens' unit, is 0. The members' rounding to integers was 10^20 such units, and the square of that ratio was converted to an integer.

**Fix.** A typical residual is at least a small share of its class's gradient, and a penalty's step is limited before the conversion.
Such a job now finishes, and is not promoted if its AUC stays below 0.55.

**Failed attempt.** Screening such a round without the reference still named honest members, because the median member's residual can be 0 too.

**Test.** `tests/screening/test_constant_scores.py`. **Cost:** not measured.
