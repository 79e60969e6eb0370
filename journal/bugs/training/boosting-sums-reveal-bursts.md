# The boosting sums of a large job reveal bursts

- **Found by:** an audit of [an open question](../../decisions/rows-in-histograms.md): no fit had run above 24,000 fraud rows, where the noise is lowest.
- **Method:** `histogram_recovery` on `bank_pilot` with `--fraud-rate 0.03`, seed 80, and seed 81 as the controls. The job had 29,838 fraud rows, 42 rule rounds and a noise multiplier of 0.42.
  Its noise was averaged over 30 days. A row is unique if no other one is within 0.25.

Cells are the members' matched rows, with the chance level in parentheses. Each sweep is one sample of the fit, so the counts vary.

| Sweep | All rows within 0.06 | Within 0.25 | Within 0.5 | 22,242 unique rows within 0.25 | Within 0.5 |
|---|---|---|---|---|---|
| 1 | 0 (0) | 130 (117) | 2,010 (1,963) | 72 (68) | 1,427 (1,387) |
| 31 | **5** (0) | 37 (21) | 734 (677) | 11 (14) | 475 (447) |
| 34 | 1 (0) | 46 (20) | 907 (785) | **25** (9) | **567** (474) |
| 37 | **12** (0) | 66 (23) | 944 (731) | 16 (7) | 511 (467) |
| 40, the last | 0 (0) | 34 (20) | 883 (758) | 12 (8) | 515 (493) |

- **Result:** some samples match a burst almost exactly. The unique rows have a small excess in most late sweeps, which is not significant in the last one. The fit is weak at this size:
  its late samples are farther from all rows than its first. So this does not show that single rows are safe.
- **One job suffices for a burst.** In the expected failure, 12 rounds over 32,000 fraud rows pick a row with 50 copies from 200 candidates. A single copy ranked 99th.
- **The rotation adds nothing.** Only the network stage triples a rotated term's weight, together with its batch. A boosting term keeps its usual weight, so no row is heavier. The fitted job had too few members to rotate.
- **Cause:** the noise is sized for one transaction, and k nearly equal rows have k times its signal.
- **Attempts:** with `sum_noise` at 5.5 and at 16, the expected failure still ranked the row with 50 copies first.
  [Swapped cells](daily-sums-reveal-rows.md) did not reliably hide bursts in the network stage, and cost too much.
- **Outcome: given up.** A burst is a pattern that the rules are meant to learn. Hiding k rows takes k times the noise, and three times [already costs .012 recall](../../decisions/term-rotation.md#rule-rounds).
- **Not measured:** a fit to 60,000 rows was stopped before its first sweep had ended. One with `--sum-noise 5.5` was stopped after 16 of its 40 sweeps, too early to compare. No fit ran on the legitimate class.
- **Test:** `test_boosting_sums_of_32_000_fraud_rows_do_not_identify_a_row_with_50_copies`.
