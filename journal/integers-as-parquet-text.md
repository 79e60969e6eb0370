# Quantities that Parquet stored as text lost their order

- **Found by:** an independent model tester.
- **Symptom:** Every rare or unseen count got the same score.
- **Cause:** Integers of a string type are codes.
- **Fix:** Over 32 distinct integers without padding also get the numeric input, as those under a code's name do. They
  remain categories too, so the feature still differs from a CSV file's.
- **Test:** `tests/client/test_cell_readings.py`.
- **Cost:** One more input per such column, from the next cold start.
