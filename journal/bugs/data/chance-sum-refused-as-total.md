# A valid CSV file was refused because a flag equaled its column's sum

- **Found by:** an independent model tester of the fix in [csv-total-row-without-a-word.md](csv-total-row-without-a-word.md).
- **Symptom:** `predict` refused a file that 0.5.0 scores. With an amount, a flag of -1 and 1, and a rare count, 38 of
  500 random files of 100 rows were refused, and 13 of 500 with 1,000 rows.
- **Cause:** A sum of signed integers stays near zero, so eight or more addends do not make a match unlikely.
- **Fix:** A value that one of the first 4,096 rows also has does not count as a sum. None of those 1,000 files is refused.
- **Test:** `test_signed_integer_that_is_a_sum_by_chance_is_data` in `tests/data/csv/test_total_row.py`.
- **Cost:** A total row is missed if its sums also occur as cells, which takes a column with both signs.
