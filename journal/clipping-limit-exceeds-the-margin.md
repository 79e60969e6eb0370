# Excluding a member turns on clipping, which exceeds the margin

**Found by** an independent model tester. Open. 0.3.0 has it at 24,000 rows, and lost at most 0.002 between 24,000 and 32,000.

**Symptom.** Twenty members hold 34,000 fraud rows. One has a tenth of them, and negates its gradient. The reference has 5,000
fraud rows, so the margin is 0.009. The table has eight normal columns: fraud shifts four by 0.06 to 0.27, and multiplies
a fifth by 1.6. The all-honest AUC is 0.679. Each loss is the median of three jobs with default settings, on real processes.

| Case | Loss | 0.3.0 |
|---|---|---|
| One hostile member | 0.0141; 0.0136 on other rows | -0.0005 |
| The same with 40,000 fraud rows | 0.0001 | |
| The same with 25,500 fraud rows | | 0.0100 |
| No hostile member; four members decline | 0.0120 | 0.0020 |
| 60,000 fraud rows; five of 20 equal members decline | 0.0138 | |
| All honest, 30,000 fraud rows, against `sum_noise = 0` | 0.0109 | 0.0001 |

Tables with an AUC of 0.72 lost 0.007 to 0.011, and those with 0.81 to 0.88 about 0.007, within their margins.
With 1,000 members, 40,000 fraud rows and faults, four of six finished jobs became clipped, and lost 0.006 to 0.010. One was all-honest.

**Cause.** A sum of under `NOISELESS_ROW_COUNT` rows is clipped. `create_sum_noise` clips a fraud row at the class's mean
coefficient whatever the row count, so the full cost applies just below that limit. One table ended between 0.819 and 0.821 with 5,000,
20,000 and 30,000 fraud rows, and at 0.826 without clipping. So the loss is probably the bias of clipping, not the noise.
`positive_batch_rows` is 40,000, so a fifth of the weight can take any consortium below the limit.

**Untried fixes.** Raise the clipping limit with the row count; the noise grows with it, and a large sum can afford that.
Size batches by the members that are present and have weight.

**Test.** `tests/known_issues/test_clipping_limit_margin.py`.
