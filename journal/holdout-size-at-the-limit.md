# Tables of 20,000 legitimate rows block some promotions

- **Found by:** an independent model tester.
- **Symptom:** 3 of 7 honest daily jobs were refused: "9,979 legitimate report rows, against 10,103".
- **Cause:** The 0.1% threshold needs 10,000 report rows, and the hash split of 20,000 rows varies around that count.
- **Fix:** None attempted; it is open. A tolerance in the check alone would promote a model without that threshold.
- **Test:** `tests/known_issues/test_holdout_size.py`.
- **Cost:** None.
