# Intervals were too narrow although the cards were known

- **Found by:** the project's own measurement ([difference-interval-coverage.md](../../decisions/difference-interval-coverage.md)).
- **Symptom:** with four nearly equal rows per card and `split_column` set to the card, the intervals of `evaluate` and `compare` had half their true width.
- **Cause:** DeLong's variance counted every row as independent.
- **Fix:** both commands sum the rows' terms by `split_column` value, and multiply the variance by the resulting design effect if it exceeds 1.
- **Test:** `tests/client/scoring/test_evaluation.py`.
- **Cost:** one sort of the rows' hashes per interval (not measured).
- **Open:** without a `split_column`, the cards are unknown. Equal rows do not identify them, because independent rows of discrete
  columns are equal too. A job's promotion interval also counts rows as independent: its chunks have no card.

No method finds the threshold of a table with unreported fraud from that table alone. The same scores and labels arise if the fraud-like rows with a
legitimate label are unreported fraud, and if they are truly legitimate. The right thresholds of the two cases differ.
