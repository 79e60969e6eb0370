# Rounding a frequent row costs AUC on counts and fixed prices

- **Found by** an independent model tester, with all-honest default jobs of 20 members in `fedauc simulate`. Small counts are fixed; the rest is open.
- **Small counts.** With six integer columns of 0 to 8, the AUC is .638 and .662 in two runs. It was .672 before
  [frequent rows kept their weight](frequent-rows-with-clipping.md), .659 in 0.3.0, and is .676 with `sum_noise = 0`.
  In one process, five seeds lost .003 to .082 against that earlier build, and the members' mean weight fell to 9/16 or 10/16.
  Such a column has a continuous input and one indicator per value. Only the former is rounded, so no real row resembles the quantized one,
  and the model can move its score without moving the score that sets the coefficient. The rounding hides nothing, because the indicators stay exact.
- **Fixed prices.** With about 40 prices, a channel and a flag, two seeds give .805 and .794, against .875 and .833 with `sum_noise = 0`, and .874 and .828 in 0.3.0.
  With a merchant column, and a frequent row of each class at adjacent prices, the AUC is .731 against .968, and .908 in 0.3.0.
  Frequent rows of one grid cell have one quantized row, so their terms cannot separate them. The earlier build has this loss too.
- **Check of the cause.** With `QUANTIZATION_STEP = 1e-4`, the worst table of counts rises from .587 to .667 in one process, and the merchant table from .735 to .964.
- **Honest members are named.** Two members that each hold 3,400 copies of a fraud row that the reference lacks are excluded on both seeds.
  The earlier build names nobody, and 0.3.0 names both.
- **Fix for small counts.** A value whose level indicator is set stays exact. That alone left a loss of .015 in the test, from a second cause:
  a member has more legitimate rows, so a row was often frequent only in that class, and its score fell. A frequent row now keeps its weight in both classes.
  In one process, seeds 2101 to 2105 have a mean AUC of .648 before, .666 with the first change and .670 with both, as in the earlier build.
- **Failed attempt.** Loss coefficients from scores with input noise left a loss of .013 to .014 in the test.
- **Cost.** The sums also reveal roughly a frequent row's count in the other class. One seed of fixed prices has .808 instead of .812.
- **Tests.** `tests/training/test_frequent_rows.py`, and `tests/known_issues/test_frequent_row_quality.py` for the open cases.
