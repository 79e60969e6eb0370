# Promotions that kept the AUC but lost the alerts

**Found by** an independent model tester of the daily workflow (the first row), and by `benchmarks.quality.promotion_faults`.

| Symptom | Cause | Fix: no promotion if |
|---|---|---|
| After a new optional column, a bank without it had a recall of 0.0002 instead of 0.048 | Thresholds come from rows that have the column | The alert rate of up to 24 sampled chunks changes by a factor of 3 without the optional columns. One `promote` accepts that |
| Unreported fraud cut the recall at the exported threshold from 0.17 to 0.07 | Only a tripled alert rate, at five standard errors, was a fault | The rate rises by three standard errors, and a threshold from this table would cost the promoted model a third of its recall |
| A model with far less recall replaced one of equal AUC | Only the AUC was compared | The recall at 0.1% or 1% falls by a third on the same rows, after allowing for the thresholds' sampling error |

A second set of thresholds was rejected for optional columns: each subset of them would need one, and an ONNX graph cannot
tell an absent column from an empty cell. Asking members whether they lack the column would let one of them block every
promotion. So the rule also holds back a model whose optional column every bank has.

**Tests.** `tests/rounds/policy/test_promotion_alerts.py` and `tests/client/jobs/test_holdout_checks.py`.

**Cost.** One manual promotion for an informative optional column. The time was not measured.

**Open.** With few legitimate rows, a rise that halves the recall is under three standard errors.
