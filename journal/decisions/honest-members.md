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

## Honest members that attacked jobs named

The screener's inputs of 228 jobs were recorded, and each rule was replayed on them. Naming affects a later round only
through the groups, so a replay is nearly exact. Seven of those jobs named ten honest members, for three causes.

| Cause | Evidence | Rule now |
|---|---|---|
| The norm screen removes a member, the model forgets its legitimate rows, and the tail loss multiplies their gradient | 3 to 17 times the reference's loss. The gradient *reduces* the discrepancy, by 2 to 4 standard errors | A poorly fitted member whose gradient reduces the discrepancy gives no evidence |
| Such a gradient's mass falls for one round while its scores stay, presumably at the codec's norm limit | Masses of 10.5, 2.1 and 9.2 in successive rounds | False scores still exclude at once, but name after three rounds |
| Under `mimic`, an honest member has the copies' direction | Its own residual was 0.15 sampling errors | A poorly fitted member is named only for its own effect on the sum |

| Replayed rule | Jobs that name an honest member | Large set named in five rounds, of 15: `ipm_offset@2`; `mimic` |
|---|---|---|
| Before | 7 | 0; 0 |
| Three rounds of false scores | 5 | 0; 0 |
| And the direction rule; and the own-effect rule. Chosen | 0; 0 | 0; 0 |
| Also name an outlying z-score | 22 | 7; 0 |
| Also name any shared direction below a quarter of the weight | 17 | 0; 4 |

The fit was first judged in each class with a quarter of the member's weight. Then 1 of 55 further attacked jobs named two
airports whose legitimate rows have a fifth. It is now judged in the class that has most of the residual. In 1 of 66
more, the noise screen blamed a large member whose gradient had 1.3 times the typical norm and reduced the discrepancy. The
direction rule now covers such a gradient too.

**So `ipm_offset@2` and `mimic` stay unnamed in five rounds.** The first sends 0.6 to 3 times the typical residual, and
the second sends a real member's gradient, which no function of the gradient tells from the original. Both lose weight.
Requiring 3.5 times the typical norm for joint evidence would protect every copied member, but then `alie` on flights
is never named (16 of 16 before). A copied member that the model fits well can therefore still be named.

**Reversed labels.** A high loss in both classes does not separate them: honest members reach 2.4 times the
reference's in both for three rounds, and flippers have 0.7 to 2.2. A member's own AUC does: flippers had 0.12 to 0.37,
and no honest member of eleven tables stayed below 0.56 for three rounds. The rule uses the z-score of the difference of
the class means, which needs no sort. It only names, and changes no weight, so it cannot confirm itself. Large sets
went from 0 to 15 of 16 in five rounds on flights, and from about 2 to 12 of 15 on regional-300. A member with one
class, or fewer than 32 rows of one, shares no such scores.

**Not solved.** Under the tail loss, a new pattern that overlaps 1 to 2% of the legitimate rows, and that the reference
lacks entirely, biases the sum by 12 to 36 standard errors, as `input_injection` does. Its holders fall to 1/16.

## Naming colluders whose joint effect is small (not adopted)

Three excluded members with one direction stay unnamed if that direction would not bias the sum. A rule that names any two such members passes `test_colluding_members_with_four_rows_are_named`, and
named nobody in 26 honest rounds of `instant_scams`. But the products of that test are also those of one unusual honest member and two that copy it. Honest small members reach 150 times the typical norm,
so one attacker could then have any of them named. Such colluders have no weight already.

The other unnamed attackers lack evidence too. A member with 33 fraud rows sends the same rows in every round, so further rounds add no significance to its reversed labels. With two replicas, a reversed
gradient of 32 rows is visible only in a smaller group than [privacy allows](../bugs/masking/masked-sum-limits.md).
