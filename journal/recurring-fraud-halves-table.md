# Recurring fraud can halve a table with new identifiers

- **Found by:** an independent model tester of [row-identifiers.md](row-identifiers.md) and [rewritten-identifiers.md](rewritten-identifiers.md).
- **Symptom:** 4% of both classes recurred under new IDs and timestamps, and `evaluate` left out 10,938 of 21,840 new rows.
  With an ID alone, 150 recurring fraud rows have that effect in one of two seeded histories. That test had been reduced to 60 rows.
- **Cause:** the same file results if an export rewrites the identifiers of shared rows.
- **Not fixed:** the opposite decision measures trained rows. This one only costs rows.
- **Tests:** `test_history_with_150_recurring_fraud_rows_and_no_timestamp` and
  `test_equal_recurrence_in_both_classes_does_not_halve_a_table_with_timestamps` in `tests/known_issues/test_split.py`.
