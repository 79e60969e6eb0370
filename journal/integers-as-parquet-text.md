# Quantities that Parquet stored as text lost their order

- **Found by:** an independent model tester.
- **Symptom:** Every rare or unseen count got the same score.
- **Cause:** Integers of a string type are codes.
- **Fix:** Integers without padding also get the numeric input, as over 32 under a code's name do. They
  remain categories too, so the feature still differs from a CSV file's (`tests/known_issues/test_reading_and_export.py`).
- **Failed attempt:** Ignoring the Parquet type gives both formats one feature, but loses unordered codes. With 25 or 100 codes of random
  risk, 10,000 training rows and three seeds each, the AUC of scikit-learn's MLP on the encoded rows fell from 0.75–0.86 to 0.52–0.70.
- **Test:** `tests/client/test_cell_readings.py`.
- **Cost:** One more input per such column, from the next cold start.
