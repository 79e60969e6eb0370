# Rows that are equal only in the hashed columns trade parts

- **Found by:** an independent client tester.
- **Symptom:** only `channel` and `hour` were hashed, because the other features were optional, or the first promoted job had ignored them.
  After the window moved by 5%, warm starts recorded AUCs of 0.777 and 0.774. Their parents had 0.757 and 0.753 on new rows.
  On the reversed table, an equally good cold start measured 0.013 to 0.014 below the promoted model. The tables had IDs and timestamps.
- **Cause:** `separate_equal_rows` divides over 32 rows with one hash by position, although they differ in features that are not hashed.
  `select_rule` keeps the promoted model's columns, also in every later cold start.
- **Fix:** `refine_rule` also hashes the required features, and then the optional ones, if they distinguish over a tenth of the fraud rows from those with the same hash.
- **Cost:** the first job with the new rule reports on about a quarter of a table that it shares with the earlier model. If the order of those rows then changes,
  the next job cannot be compared, and needs a cold start and one manual promotion.
- **Still open:** up to a tenth of the fraud rows, and any legitimate rows, can trade parts (`tests/known_issues/test_positional_split.py`).
- **Test:** `test_reordering_moves_no_row_if_the_hashed_columns_have_few_values`.
