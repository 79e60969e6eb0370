# Equal rows got different scores

An independent model tester of the daily workflow found that, on a table with many equal rows, the recorded AUC differed by up
to 0.031 from that of `predict`'s scores. Two of eight good models were not promoted, and a threshold exceeded its rate.

**Cause.** The rounding of a float32 matrix product depends on the matrix size and on a row's index. Fraud and legitimate
rows were scored in separate products, so a tie between the classes became a win or a loss for all rows at once.
`predict` had the same fault with a PyTorch module.

**Fix.** The report rows, the promoted model's scores, the validation rows and `predict` all use `compute_precise_scores`,
which sums in float64 and rounds once to float32. A PyTorch module runs under a mode that converts its float32 tensors.

**Not built.** A tolerance for ties would merge scores that `predict` separates. Scoring each distinct row once would miss
rows that differ only in a column that the model does not use, and equal rows in different shards.

**Test.** `tests/training/holdout/test_equal_rows.py`. The tester's eight days now have errors under 0.00005.

**Cost.** Scoring 100,000 rows of 40 inputs on one core takes 138 ms instead of 62 ms (best of 7). The effect on a round's
duration was not measured. No format changes.
