# Own scores above 2^53 were tied

- **Found by:** an independent model tester.
- **Symptom:** `fedauc compare MODEL column:NAME` gave a column of large int64 scores an AUC of 0.59 in place of 0.82.
- **Cause:** the cells were read as float64, which rounds integers from 2^53 on.
- **Fix:** such a cell of an integer, decimal or text column is read as a `Decimal`, and ranks replace the scores. If its text is no plain number, the error names the row.
- **Wrong guess:** a second float64 for the rounding error still tied decimals of 38 digits.
- **Left:** smaller scores that differ only after their 16th significant digit still tie.
- **Cost:** a column with such a score is sorted as Python objects. Other columns are read as before.
- **Check:** an independent tester ran `compare` on 19 column forms. 15 gave the exact AUC, and two were refused as before. Large scores in parentheses or with points between digit groups gave
  a wrong AUC before, and are now refused.
- **Test:** `test_own_scores_that_float64_rounds_keep_their_order`.
