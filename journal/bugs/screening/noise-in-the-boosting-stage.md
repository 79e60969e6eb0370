# Noise that started with the boosting stage exceeded the margin

- **Found by** an independent model tester, with `fedauc simulate` and five of 100 members that held 9.5% of the fraud rows.
- **Symptom.** The report stated a margin of .009, and excluded nobody. A large set cost .027, against a margin of .017.

| The tester's script, one run each | Loss before | With an earlier form of [the fix for false root totals](../training/false-root-total-shifts-scores.md) | With its final form |
|---|---|---|---|
| Noise in the whole stage | .0102 | .0050 | .0025 |
| Only in the three counting rounds | .0187 | -.0011 | -.0018 |
| Only in the leaves' sums | .0239 | .0011 | .0034 |

An independent model tester ran the last column. Its three all-honest jobs had AUCs of .8507 to .8522.

- **Cause.** The limits on norms bound each member, and not the coalition's sum. The alignment screen ignored the leaves and large members, and took more rounds than the counts last. The credit and the confirmation readmitted what was lowered.
- **Fix.** [The correlation screen](../../decisions/correlation-screen.md), which also has the failed options and the costs.
- **Weak offsets** of a large set still exceeded the margin against an all-honest job. [Two tests against the sum alone](../../decisions/correlation-screen.md#the-sum-alone) brought them within it.
- **Tests.** `tests/screening/test_correlation.py` bounds the net offset for five ways to divide it among members. `test_small_set_that_adds_noise_loses_most_of_its_weight` and `test_large_set_that_adds_noise_only_to_the_boosting_stage_loses_most_of_its_weight` run whole jobs.
