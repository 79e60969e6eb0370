# New rows are refused in a table with two rows per card

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by** an independent model tester.
- **Symptom.** Each day's table had two new transactions of each card, in card order, with row numbers and three columns that describe the card.
  Two of three warm starts failed. 0.3.0 runs them.
- **Cause.** `is_sorted_column` requires over half of the sampled cells to equal the preceding row's. With two rows per card, half do on average,
  so the sample decides whether `_match_cell_bits` takes the card's columns for evidence of shared rows.
- **Fix.** If the IDs have [new timestamps](restarting-ids-refused.md), a third suffices. A model file cannot compare the timestamps, and still requires half.
- **Test.** `test_version_accepts_new_rows` in `tests/data/test_restarting_ids.py`.
- **Cost.** That of the linked fix, for more tables.
