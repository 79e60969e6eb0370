# Repeated fraud rows at 40% of the members keep their weight

- **Found by** an independent model tester. Open.
- **Symptom.** Eight of 20 members repeat each fraud row ten times. In `fedauc simulate`, two seeds give an AUC of .664 and .670,
  against .703 and .702 without the copies, and .705 and .702 before the limit followed the median batch.
- **Cause.** With over a third of the distinct rows, these members set `max_ratio` in `limit_short_batches`.
- **Test.** `tests/known_issues/test_repeated_row_weights.py`.
