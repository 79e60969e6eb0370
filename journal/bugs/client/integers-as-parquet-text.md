# Quantities that Parquet stored as text lost their order

- **Found by:** an independent model tester.
- **Symptom:** Every rare or unseen count got the same score.
- **Cause:** Integers of a string type are codes.
- **Fix:** Over 32 distinct integers without padding also get the numeric input, as those under a code's name do.
- **Undone attempt:** A numeric input for fewer values [revealed hidden ones, lowered the AUC and exceeded the input limit](../data/few-text-codes-as-quantities.md).
- **Failed attempt:** Ignoring the Parquet type gives both formats one feature, but loses unordered codes. With 25 or 100 codes of random
  risk, 10,000 training rows and three seeds each, the AUC of scikit-learn's MLP on the encoded rows fell from 0.75–0.86 to 0.52–0.70.
- **Test:** `tests/client/scoring/test_prediction_input.py`.
- **Cost:** One more input per such column, from the next cold start.
- **Later:** At most 32 values [got a linear input](../../decisions/remaining-data-faults.md).
