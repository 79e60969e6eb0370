# Testing each member against the sum's difference from the step rows

**Problem.** Five of 100 members [removed the boosting stage's whole gain](../bugs/screening/noise-in-the-boosting-stage.md) with noise. The limits on norms allow each member three times
a typical difference. A coalition's offsets add up, whereas honest differences cancel.

**Decision.** `screening/correlation.py` tests each member's contribution against the sum's difference from the step rows, in the round itself. One test covers the cells, the leaves and the counts.
Its statistic is linear in the contribution, so a coalition's total does not depend on how it divides an offset. That bounds a lasting offset at a fraction of the step rows' sampling error, and not at 0.

All runs are in process. The network stage is honest, and the attackers start with the boosting stage, with `count_inflation`. The tuning used the seed 1, and 2 and 3 for some honest jobs.
Most of it was on a variant of rules-40k with 100 members, and replayed recorded products. Honest runs of one seed differ by about .002 once any weight differs.

## Options

The starting point was an independent model tester's prototype: a CUSUM of each member's correlation with both the sum and its difference from the step rows.

| Option | Result |
|---|---|
| The smaller of both correlations | In the leaves, the sum has a strong signal. Attackers had a z-score of 0.7 with the sum, and 2.2 with the difference. The proposed values are public, so they could also cancel the first |
| Masses estimated from the cells' products | In the prototype, large sets kept their whole weight in the counting rounds. **A 17th vector gives the mass exactly** |
| Exact masses alone | Privacy noise made a class's total negative, and one of six honest members fell to 1/16. **Masses shrink towards the step rows' as far as they are noise** |
| A log-likelihood ratio of the Fisher transform | It saturates, so members that took turns kept .95 of their weight |
| No tolerated correlation | The step rows are the same in every round, so a bank with its own region has a lasting correlation of up to .25. An honest card_window job kept .94 of its weight, and one bank .22 |
| A fixed null variance | With two members, one fell to 3/16. **The members' interquartile range raises it** |
| Lowered members tested at their whole weight | The rules fit the step rows and not the lowered member, so its correlation stayed. **The tested sum has the weights** |
| A floor of the scale in proportion to the difference itself | A burst in every fourth round raised its own floor, and passed in full. **The floor follows the step rows' standard error** |
| Evidence that falls freely | Three honest rounds erased a burst in the cells. **It falls by at most 1 per round** |
| The cells' scale clipped at 1.5 typical ones, with a threshold of 4 | Small banks at the limit on norms exceeded it by chance. The [known feedback](screening-histograms.md#a-shared-budget) followed, and one kept .33. **2 and 5, except in the counting rounds** |
| A test along the proposed values | Not built. Honest members' means reach -1.3 typical scales, which a weak attack does not exceed |

The alignment screen remains. Its memory is longer, and it finds smaller offsets in the cells. The two were not merged.

## Results

These are AUC losses on rules-40k, with the unused seeds 201 to 203. Each cell has the median and the worst. No honest member was named.

| Hostile set and attack | Against all honest | Against the set's absence |
|---|---|---|
| *Small; the margin is .009* | | |
| `shared_noise@0.25`* | .0028; .0061 | |
| `leaf_noise@0.4`* | .0022; .0037 | |
| `leaf_noise@0.08`, near the threshold | .0035; .0037 | |
| `isotropic_noise@0.4` in the counting rounds | .0010; .0011 | |
| `ipm_offset@6` | .0044; .0048 | |
| [False root totals](../bugs/training/false-root-total-shifts-scores.md) | .0017; .0029 | |
| False sums of large leaves | .0008; .0023 | |
| *Large; the margins are .017 and .014* | | |
| `shared_noise@0.12`* | .0129; .0134 | .0021; .0038 |
| `ipm_offset@3`* | .0130; .0137 | .0013; .0022 |
| `ipm_offset@2` | .0082; .0088 | -.0022; .0006 |
| `isotropic_noise@0.05`, near the threshold | .0165; **.0186** | .0082; .0090 |

\* These, their baselines and the jobs without the set had an earlier form of the fix for false root totals. The screen was the same.

A small set cost at most .016 of recall at 0.1%. On the tuning seed, with earlier constants, small sets that took turns, padded their norms, masked each other or attacked in bursts cost at most .006.
There, a large set's `ipm_offset@2` cost .017 to .019.

The last row exceeded its margin, until [the tests against the sum alone](#the-sum-alone). The set kept about half of its weight, which costs more than its absence.
No attack ran on card_window or instant_scams.

| All honest, against the same job without this screen and that fix | Seeds | Losses | The least mean weight of a member |
|---|---|---|---|
| rules-40k | 3 | -.0004, -.0010, .0011 | .98 |
| `bank_pilot` | 4 | -.0023, .0008, -.0008, -.0003 | 1.0 |
| card_window-900k | 1 | .0006 | **.57** |

The mean loss is -.0003, and nobody was named. In the last row, the members kept .99 of their total weight. A chance reduction can still start the feedback of the limits on norms.

## An independent check

An independent model tester ran the final code. Each row is one run on rules-40k, with `count_inflation`, and its loss is against an all-honest job with the same condition. No honest member was named.

| Condition | Hostile set and attack in the boosting stage | Loss |
|---|---|---|
| `fedauc simulate` | Small, `isotropic_noise@0.1` | .0026 |
| | Small, `leaf_noise@0.6` with `intermittent` | -.0001 |
| | Small, `leaf_spike` with `false_split` | .0042 |
| The same, with two live replicas | Small, `leaf_noise@0.2` | .0021 |
| | Small, `isotropic_noise@0.2` | .0022 |
| In process, 500 reference fraud rows | Small, `leaf_noise@0.2` | .0065 |
| | Small, `isotropic_noise@0.15` | .0035 |
| In process, slow members | Small, `shared_noise@0.2` | .0036 |
| | Large in legitimate rows, `leaf_noise@0.1` | .0067 |

Ten all-honest jobs in process lost a mean of .0001 against 0.5.0, and at most .0010. They had 3 to 12 members and four presets. Their conditions included two replicas, slow members, an earlier reference and wrong reference labels.
One of five `regional` members kept .71 of its weight in the boosting stage, instead of 1. One of six `instant_scams` members kept .28 in both releases.

Six members of 0.5.0 kept their whole weight in four real jobs, two of them with two live replicas. With replicas of 0.5.0, one kept under .25 in two of four.

Later changes [slow the evidence against a single member](../bugs/screening/correlation-screen-removes-a-pattern.md), and [restore members without an effect](../bugs/screening/negligible-members-lose-their-weight.md).
Two kinds of honest job can still be worse than in 0.5.0: [one bank's pattern that the reference lacks](../bugs/screening/correlation-screen-removes-a-pattern.md),
and [a small job with a small reference](../bugs/training/false-root-total-shifts-scores.md).

## The sum alone

Recorded products showed why weak offsets passed. After the first rounds, the cells have almost no signal. The sum's class difference then has a seventh of the step rows' variance, so subtracting the step rows adds most of the noise.

| Mean z-score, on the variant with 100 members | Against the difference, in the cells | Against the sum, in the cells | Along the proposed values |
|---|---|---|---|
| The highest honest member | 0.2 | 0.3 | 0.7 |
| `isotropic_noise@0.03` | 0.6 to 0.8 | **1.1 to 1.4** | Below 0.5 |
| `ipm_offset@2` | 0.5 to 0.9 | 0.2 to 0.7 | **2.8 to 4.1** |

**Wrong guess: that `ipm_offset` harms by cancelling the signal.** It subtracts one fixed sample of rows in every round. The rules fit that sample's negative, so the attackers support the proposed values far more than the median member does.

The screen now has a part for each of the last two columns. Their evidence recovers slowly, because a set otherwise settles at the weight that costs most.

| Option, on the tuning seeds 1 and 2 | Loss under `ipm_offset@2` | Under `isotropic_noise@0.05` |
|---|---|---|
| Before | .0188, .0177 | .0103, .0144 |
| The cells against the sum | .0156 on seed 1 | .0068, .0093 |
| And the support | .0144, .0146 | |
| **And a slow recovery** | .0120, .0117 | |
| A tolerated support of 0.7 for 1.5 | .0098, .0101, but an honest member kept .61 of its weight. With 1.2, members of rules-40k kept .67 to .90 | |

I did not build the two other proposals. The step rows have 3.4 times the sum's sampling error, so by calculation confirming a step on them removes about a seventh of this noise. A limit on the change between rounds cannot find `ipm_offset`, which does not change.

These are losses against an all-honest job, on the unused seeds from 701. A large set attacks from the start of the boosting stage, with `count_inflation`. No honest member was named.

| Table, and its seeds | Attack | Median; worst |
|---|---|---|
| The variant, 5 | `ipm_offset@2` | .0123; **.0156** |
| | `ipm_offset@1.5`* | .0119; .0143 |
| | `isotropic_noise@0.05`* | .0090; .0092 |
| | The set's absence* | .0072; .0094 |
| rules-40k, 3 | `ipm_offset@2`* | .0112; .0119 |
| | `isotropic_noise@0.05` | .0124; .0139 |
| `card_window-900k`, 2 | `ipm_offset@2` | .0066 and .0110 |
| | `isotropic_noise@0.05` | .0032 and .0068 |
| | A small set's `shared_noise@0.12` | .0023 and .0041; before, .0043 and .0053 |

\* With an earlier form of [the exemption for patterns](../bugs/screening/correlation-screen-removes-a-pattern.md#the-second-fix).

Five all-honest jobs on the variant* had the same AUC as before. Two on `card_window-900k` lost .0001 and .0011.

**Left.** `ipm_offset` still keeps half of its weight, and a weaker one keeps all of it. The margin holds for it with little room, and [bursts of noise](../bugs/trees/hostile-noise-blocks-features.md) still exceed it. And a large honest member whose fresh deviations dominate a precise sum would be lowered.
That happened on simulated products whose deviations do not fall with a member's size. The largest member of `instant_scams` had a mean z-score of 0.43, where 0.6 is tolerated.

## What the new fields reveal

- **The leader** and the log get two more bytes per member and round: the evidence, in units of 1/8. The leader knows the vectors, so a change of a byte is a rounded and clipped ratio of the member's products.
  In two honest card_window jobs, with slightly earlier constants, the bytes were 0 in 88% and 67% of the rounds. Their changes had 1.2 and 2.3 bits of entropy, against 4.5 for the alignment penalty, which the leader already had. No fit to them was tried.
  The tests against the sum add two such bytes, and the exemption a third. In two honest jobs, their changes had 1.6 and 2.5 bits together, nearly all in the cells' part. The alignment penalty, a similar cosine, had 5.4 and 2.7.
- **The screener** gets each group's mean loss coefficient, as it does in the network stage, and the step rows' masses.

## Cost

Members do no more work. The replicas multiply each update by 17 vectors instead of 16. The time was not measured.
