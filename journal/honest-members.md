# Screening without accusing honest members

## The problem

At aceec95, 32 of 39 jobs without an attacker named an honest member, and 32 of 48 with one. There were three causes.

- **A lower weight confirms itself.** The model fits that member worse, so its norm and z-score rise.
- **Whitening amplified the sum's rounding noise** to 70 times the reference's variance on census. A lower limit on
  the whitening offset alone raised the kept weight there from 73% to 100%.
- **A group's negative mass** was attributed to all its members: 110 honest ones beside 50 hostile ones.

## Weights

The leader tests whether the sum's discrepancy exceeds its sampling error. A first version was mild below four
standard errors, and unchanged above. It needed two looser tests, and was bistable: two holders of a new pattern
(`benchmarks.quality.new_column`, 20 columns, one seed) fell to weight 0 in round 3.

| Change, added in this order | That pattern's AUC | Other effect |
|---|---|---|
| The first version | 0.55 | |
| A penalty rises only as fast as the sum is biased; threshold 4 | 0.76 | |
| Threshold 6; a fitted member recovers below 3, and stays between | 0.86 to 0.90 (0.89 unscreened) | |
| The norm limit follows the bias, not the missed part | | `shared_noise` in the tests, worst seed: from 0.014 to under 0.010 |
| A high loss doubles the z-score and the rate, and stops a recovery | | False patterns keep under half of their weight, instead of 0.76 or more |

That last rule first applied above twice the reference's mass, and removed 3 to 9% of the honest weight. It now needs a third
of the way to the largest possible mass. One pair of runs put the cost at 0.0014 AUC, but a third run differed as much.

*Fitted* first meant a mass within 1.25 times the reference's. Clipping and the tail loss compress masses, so it is now
relative to the largest possible mass. A decay of the bias by a factor kept it high for a whole job after one large
round, so it now falls linearly from a cap. `PENALTY_GAIN` rose from 15 to 16, because a penalty of 14.49 instead of 14.56
rounded down and failed a test's old limit; no other effect of that was measured.

## Findings

Honest members of regional-1000 reach 150 times the typical norm and 13 times the reference's loss for four rounds.
Small label flippers have medians of 4 to 8 times the norm. **No threshold on one small member separates them.**
What does is the effect on the sum: an honest residual stayed below 0.25 sampling errors without an attack.

| Rule | Result on regional-300, one seed |
|---|---|
| Five rounds above half a sampling error, member by member | A prototype named 1 to 4 of 50 small label flippers on regional-1000, four rounds late |
| Three rounds, with the residuals that share its direction | Small `alie` and `fixed_direction`: 14 and 11 of 15 within five rounds, although their own median is 0.2 |
| One sampling error instead of half. Chosen | Half had named the holders of a forgotten rare pattern, at 0.4 to 1.05 |

A negative mass, false scores, or 16 sampling errors name a member in one round.

## What failed

| Idea | Result |
|---|---|
| Judge a member by its harm to the reference loss | Nearly the z-score. Rare holders have 1.9 to 2.4, false patterns 1.3 to 3.0 |
| No penalty at all while the sum is unbiased | Weak attacks cost 0.002 to 0.006 more |
| A sequential test with a family-wise bound | Rounds reuse their rows, so honest outliers last 20 rounds |
| Subtracting the rounding variance | Overestimated up to twofold, which blinds the screens |
| Keeping copies of a row in one reference shard | No gain on census |
| One threshold of 0.7 for the noise screen and the limit on the sum | Honest members kept 88% of their weight |

Removing three constants (the tail ratio, the limit on a noise penalty's decrease, and the allowance for a captured
discrepancy) passed the tests, but one `shared_noise` run lost 0.003 more, so they stay.

On fresh seeds, 0 of 100 all-honest jobs named a member, and 7 of 147 attacked ones named an honest member.
Repeating those seven named 13 members, each for an ungrouped class. Eight had 8 to 230 times the typical norm in their
legitimate class, one lost its weight to the reference screen under `mimic`, and four failed the score screen once. All but the
`mimic` case came after round 13, probably through the tail loss. So one round of false scores is not quite proof.

**Not solved.** Under the tail loss, a new pattern that overlaps 1 to 2% of the legitimate rows, and that the reference
lacks entirely, biases the sum by 12 to 36 standard errors, as `input_injection` does. Its holders fall to 1/16.
