# Copies of reference fraud rows outweigh the members' rows

- **Found by** an independent model tester, on a real cluster with default settings. Six members have 150 distinct fraud rows each, and the held-out table
  has 150 of the same distribution. Each of those rows occurs about 20 times, under other transaction IDs.
- **Cause.** [A noisy sum counted its distinct fraud rows](frequent-rows-with-clipping.md) against the step rows, but `ReferenceGradients.row_counts` includes copies.
  About 56 distinct step rows then have over half of the weight against the members' 900, and the model overfits them.
- **Fix.** That change was undone, so its gains are lost. Test: `tests/training/quality/test_repeated_step_rows.py`.
- **Failed attempt.** Counting the step rows' distinct fraud rows passes that test, but loses the gain in `test_frequent_fraud_rows.py`.

| AUC on an independent table, mean | Before that change | After |
|---|---|---|
| 20 copies (six seeds) | .775 | .751 |
| 5 copies (six seeds) | .776 | .766 |
| 20 copies, but only at the members (four seeds) | .773 | .777 |
