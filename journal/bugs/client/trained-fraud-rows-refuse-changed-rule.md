# Too few legitimate rows made the promoted model's trained fraud rows count

- **Found by:** an independent model tester of the fix.
- **Symptom:** on a table of 2,100 fraud and 30,800 legitimate rows, four of four clean jobs with a new `split_column`
  were refused, by 0.007 to 0.010 AUC. Release 0.5.0 promoted all four.
- **Cause:** the 7,700 legitimate rows that were new to both models gave no recall at 0.1%. So
  [the comparison](few-compared-rows.md) used all report rows, and half of their fraud rows had trained the promoted model.
- **Fix:** it first adds only the legitimate rows. The fraud rows follow if the comparison is still impossible.
- **Cost:** the trained legitimate rows can still favor the promoted model.
- **Test:** `test_trained_fraud_rows_are_not_compared_if_only_legitimate_rows_are_too_few`.
