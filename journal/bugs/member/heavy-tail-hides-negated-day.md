# A negated day of a heavy-tailed column trained again

- **Found by:** an independent model tester of the [fix for trends](offset-labels-train.md), which caused it.
- **Symptom:** with log-normal amounts whose logarithm has a deviation of 3 or 4, 4 of 20 generated members kept a negated day. Before that fix, none did. This was measured in process.
- **Cause:** a day was described by the mean of its quantiles. The highest one dominates that mean, so its sampling error looked like a gradual change.
- **Fix:** the median of the quantiles. None of those members keeps the day.
- **Left:** in 2,000 simulated windows of 14 days with a deviation of 4, the median misses 1.5%, against 24% for the mean. With six days it misses 6%, against 29%.
  A first version of the test had six days, and one of its eight seeds still failed.
- **Cost:** none.
- **Test:** `test_negated_day_of_a_heavy_tailed_column_is_left_out`.
