# `compare` never ended with a column of tiny probabilities

- **Found by:** an independent model tester, who varied the [scores near 1e300](../evaluation/small-faults-of-evaluations.md).
- **Symptom:** with a naive Bayes model's probabilities, from 1e-304 to 1, `compare_models(model, "column:own", ...)` still ran after ten minutes. A column of subnormal numbers raised `LinAlgError`.
- **Cause:** the calibration's penalty divides by the distances between its knots, which are quantiles of the scores. Their squares overflowed, and LAPACK's `lstsq` never returned.
- **Fix:** ranks replace the scores if any nonzero one is outside float32 at either end. That was done only for large ones. A model's scores are float32, so they cannot overflow it.
- **Cost:** for such a column, the score range, thresholds and calibration in `metrics` refer to ranks. The AUC and the recalls are unchanged.
- **Test:** `test_tiny_own_probabilities_have_the_auc_of_their_order`. One of its four cases overflowed before the fix. It makes an overflow an error, so that it cannot hang.
