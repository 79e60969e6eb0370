# Hostile noise in a few rounds blocks features

**Open.** It exceeds the margin of a large set against an all-honest job, and did so before [the tests against the sum](../../decisions/correlation-screen.md#the-sum-alone) too.

- **Found by** the model developer of those tests, while trying bursts against another change.
- **Symptom.** A large set sends `isotropic_noise@0.15` in every fifth round of the boosting stage, with `count_inflation`. Up to 16 columns then count as distorted by missing rows, for the rest of the stage.
- **Cause.** Some attackers are lowered, so the sums lack rows, and the histograms are compared with the step rows. Others have recovered between two bursts. That comparison selects the cells with a deficit,
  and expects only privacy noise in them. Its result lasts while any member is missing.

These are AUC losses against an all-honest job, in process, on a variant of rules-40k with 100 members. The margin is .017.

| | The seeds 701 to 705 |
|---|---|
| Before the tests against the sum | **.0177, .0198, .0240**, .0108, **.0184** |
| Today | .0167, .0146, **.0184**, .0115, .0111 |
| Without the comparison, on the first, second and fourth | .0091, .0053, .0078 |
| The step rows' error grows with the lower quartile of the columns' differences | .0156, **.0183, .0177**, .0115, .0101. Two tests of missing rows failed |
| No comparison in a round with a significantly negative cell | .0121, .0158, .0151, .0115, .0095 |

Both attempts still blocked the same two or three counted columns in every job, for an unknown reason. The second passed the tests of missing rows. It was not adopted, because it has no run on other seeds,
and none in which hostile members use it to turn the comparison off.

- **Test.** `tests/known_issues/test_noisy_histograms.py`, an expected failure.
