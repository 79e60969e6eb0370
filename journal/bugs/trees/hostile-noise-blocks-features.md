# Hostile noise in a few rounds blocks features

**Fixed** by [marks on single bins](blocked-features-exceed-the-margin.md). It exceeded the margin of a large set against an all-honest job, and did so before [the tests against the sum](../../decisions/correlation-screen.md#the-sum-alone) too.

- **Found by** the model developer of those tests, while trying bursts against another change.
- **Symptom.** A large set sends `isotropic_noise@0.15` in every fifth round of the boosting stage, with `count_inflation`. Up to 16 columns then count as distorted by missing rows, for the rest of the stage.
- **Cause.** Some attackers are lowered, so the sums lack rows, and the histograms are compared with the step rows. Others have recovered between two bursts. That comparison selects the cells with a deficit,
  and expects only privacy noise in them. Its result lasts while any member is missing.

These are AUC losses against an all-honest job, in process, on a variant of rules-40k with 100 members. The margin is .017.

| | The seeds 701 to 705 |
|---|---|
| Before the tests against the sum | **.0177, .0198, .0240**, .0108, **.0184** |
| With them | .0167, .0146, **.0184**, .0115, .0111 |
| Without the comparison, on the first, second and fourth | .0091, .0053, .0078 |
| The step rows' error grows with the lower quartile of the columns' differences | .0156, **.0183, .0177**, .0115, .0101. Two tests of missing rows failed |
| No comparison in a round with a significantly negative cell | .0121, .0158, .0151, .0115, .0095 |

Both attempts still blocked the same two or three counted columns in every job, for an unknown reason. The second passed the tests of missing rows. It was not adopted, because it has no run on other seeds,
and none in which hostile members use it to turn the comparison off.

## The fix

The unknown reason was that a block lasted while any of the column's cells differed by two standard errors. Now a burst blocks features for about one round.

| Losses against all honest | |
|---|---|
| rules-40k, the unused seeds 79201 to 79205 | .0137, .0106, .0091, .0092, .0079 |
| rules-40k, the seed 701: before; with an almost final form; without any block | .0160; .0125; .0117 |
| `generate_fraud_counts rules` with 100 members, the seeds 701 to 705 | .0077, .0059, .0075, .0100, .0093 |

The last table may differ from the variant above, whose recipe was not recorded. The bursts still enter the rules while the set has weight.

- **Test.** `test_noise_in_one_sum_does_not_block_a_feature_in_later_rounds`.
- **Left.** The noisy round itself still blocks features: 18 of 20 in `tests/known_issues/test_noisy_histograms.py`, against 15 before. The test above allows that, so an independent model tester restored this expected failure.
