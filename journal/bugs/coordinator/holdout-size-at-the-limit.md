# Tables of 20,000 legitimate rows blocked some promotions

- **Found by:** an independent model tester.
- **Symptom:** 3 of 7 honest daily jobs were refused: "9,979 legitimate report rows, against 10,103".
- **Cause:** The 0.1% threshold needs 10,000 report rows, and the hash split of 20,000 rows varies around that count.
- **Fix:** If the promoted model has that threshold, the job keeps it down to 8,000 report rows, and only fewer are a fault.
  Recalls are compared from 8 false positives, so such a job is still checked at 0.1%. A lower limit for all jobs would only
  have moved the problem, and a tolerance in the check alone would promote a model without the threshold.
- **Test:** `tests/coordinator/jobs/test_table_size.py`.
- **Cost:** The relative standard error of a kept threshold's rate is up to 35% instead of 32%. The job record has one more field.
  A table that shrinks by a fifth after it gave the threshold is at the new limit.
