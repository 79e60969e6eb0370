# A cold start lost an emptied column of few values, and was promoted

- **Found by:** an independent model tester.
- **Symptom:** a column of three values, missing in 60% of the rows, became empty. The promoted job's recall at 0.1% was
  0.46 against 0.63.
- **Cause:** a column of under 20 values was a fault only if its missing share rose by 60 points.
- **Fix:** only a *constant* column of few values is exempt. A column that the promoted model's own table had lost is no
  fault, so one `fedauc promote` accepts the loss.
- **Rejected:** taking the profile's count of values as proof of such an earlier loss. Its 512 rows can miss a sparse
  column, so a count of 0 is now confirmed on the whole table.
- **Cost:** one more pass over each column that is empty in the profile.
- **Tests:** `test_emptied_column_is_refused_however_sparse_it_was`.
