# Rounding a frequent row costs AUC on counts and fixed prices

> Superseded in whole or in part by [Equal rows count as transactions](../../decisions/transactions-as-the-privacy-unit.md).

- **Found by** an independent model tester, with all-honest default jobs of 20 members in `fedauc simulate`. Small counts and adjacent prices are fixed; the rest is open.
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
- **Tests.** `tests/training/quality/test_frequent_rows.py`, and `tests/known_issues/test_frequent_row_quality.py` for the open cases.
  One job can name no honest holder by chance, so that expected failure requires this of twelve jobs.

## Fixed prices

There are three causes. The added noise is none of them: two seeds of the price table have .826 without rounding, and .824 without that noise too.

1. **Rounding** merges frequent rows at adjacent prices. That is nearly all of the merchant table's loss, and .004 of the price table's .016 on those seeds.
2. **Regularization** follows the distinct rows of a noisy sum, although equal rows of a coarse table are independent transactions. With the held rows, those seeds have .835.
3. **Rows below the threshold** lose their counts. With every repeated row restored too, they have .838, as with `sum_noise = 0`. That would remove the noise that such rows are promised.

**Fix.** Members do not round a discrete column (`list_quantized_inputs`), and a table without continuous inputs gets the term of its frequent rows too.
Input noise and dropout count equal rows as far as the step rows' classes overlap (`compute_class_overlap`), which a join or a burst does not raise.

| AUC, mean (worst) of seeds 31-35, in one process | Before | After | With the first failed attempt |
|---|---|---|---|
| Merchants, with frequent rows at adjacent prices | .764 (.607) | .934 (.920) | .940 (.923) |
| Six categorical columns, and a burst that the reference lacks | .670 (.461) | .819 (.801) | |
| The same without the burst | .715 (.704) | .716 (.705) | |
| Prices, a channel and a flag | .791 (.759) | .805 (.763) | .819 (.788) |
| Small counts at single-class members | .639 (.605) | .642 (.607) | .651 (.629) |
| Small counts | .673 (.661) | .672 (.660) | .669 (.656) |
| `labour` | .610 (.609) | .609 (.609) | **.581** (.570) |

These seeds also decided between the fix and the failed attempts. `synth`, `covid`, `pharmacies` and three tables with continuous frequent rows have the same AUC on each seed.
In `fedauc simulate`, the tester's merchant table has .954 instead of .731, and the price table .820 instead of .805.

- **Cost.** The sums reveal a frequent row's discrete columns exactly, and the whole frequent row if the table has only those and categories. Other rows keep their limit and noise.
- **Still open.** The expected failure's table of one price and one flag loses .096 instead of .103.
- **Tests.** `test_clipping_costs_little_auc_with_frequent_rows_at_adjacent_prices`, `test_equal_rows_lower_the_input_noise_only_in_a_coarse_table`,
  and `test_clipping_costs_little_auc_with_a_burst_without_continuous_inputs`.

Failed attempts:

- **Penalties and damping count those equal rows too, and the norm limit and its noise rise up to fourfold.** The open table lost only .013, but `labour` lost .029.
  With the count capped at 4 or 8 times, `labour` had .587 to .594. With the higher limit and unchanged penalties, it had .606, and the prices .810.
- **Random points of the grid cell instead of its centre.** One run with two frequent rows in a cell rose from .558 to .846, but five fresh seeds with six members gained only .001.
  Fares with `reference_fraction = 0` fell from .867 to .847. Three tables with bursts changed by at most .002.
- **Only the spec's knots stay exact.** A price need not be a knot: the merchant table had .68 and .85.
- **No input noise in the frequent rows' term** changed the merchant table by +.03 and -.06, and single-class members by -.005 (two seeds).
