# The noise screen blamed the largest honest members, and the boosting stage kept their weights

**Found by** the attack grid. Under `input_injection`, a `card_window` job lost 44% of the honest weight and .006 AUC. An all-honest job of that table lost up to 25% for ten rounds.

**Cause.** In a large job, the members' sampling variance is a 25th of the reference's, so the limit on noise is about a tenth of the reference's variance. With drift, or with one more
large step, the reference's own error exceeds it. The screen then looks for a culprit in ten products. A member with a fifth of the rows has a contribution of a third of that error, and correlates with it by chance.
A log likelihood ratio of 0.7 removed 85% of its weight in one round. The sum then differed more from the reference, which implicated the next member.

**Fix.** Evidence counts only against a member whose offset per row is large enough: if 30% of a class had it, the sum would have the tested noise. In the recorded rounds, that ratio was mostly
0.2 to 1.2 for large honest members, 1.1 to 3 for a large hostile set, and above 2.4 for a small one. The evidence rises linearly between the ratios 0.5 and 1.25.

These are single runs of the network stage on `card_window-900k`, with the tuning seed 80401. An all-honest job keeps .984 of the weight, and has about .935.

| | Small set, `input_injection@1`: mean honest weight; AUC | Large set, `shared_noise@0.12`: mean hostile weight; AUC | Tests of weak noise that fail |
|---|---|---|---|
| Before, with `false_split` added | .757; .9297 | | |
| Subtract 16 times a member's share from its evidence | .971; .9317 | .33; .9255 | 9 |
| The ratio, from 0.6 to 1.4 | .981; .9318 | .23; .9248 | 1 |
| **The ratio, from 0.5 to 1.25** | | | 0 |

The allowance for [large members' required noise](noise-screen-lowers-honest-holders.md) stays, because a new pattern's holder has a large offset per row.

**Failed.** A member whose gradient reduces the discrepancy by four standard errors could be acquitted. But lowered attackers have such z-scores too, because the reference has their honest rows.

**What remains.** An investigation unit has only fraud rows, and so a larger offset per row. With `false_split` added to that attack, one with 12% of the fraud still fell to 1/16 in the network stage.

**The inheritance.** The boosting stage kept every weight that `reference` or `noise` had halved in the network's last version. Honest members have such penalties for a few rounds, so one of five
all-honest `bank_pilot` jobs boosted with 89% of the weight. Now only a finding, or a penalty at a screen's limit, lasts. A lower noise penalty becomes an alignment penalty, which still
covers the counting rounds, and decays without new evidence. That gives an attacker little that it could not get by starting with the boosting stage.

| `card_window-900k`, that job after 90 boosting rounds | AUC; recall | The honest unit's weight |
|---|---|---|
| Noise penalties that leave an eighth are inherited | .9405; .364 | 1/16 |
| **They become alignment penalties** | .9429; .362 | 1 from the fourth round |

Both rows have the [step rows' confirmation](../../decisions/screening-histograms.md#the-step-rows-confirm-an-excess). The higher threshold for inheriting cost rules-40k .0016 under `separate_patterns@0.15`, and .0017 under a large set's
`shared_noise@0.12`, in one run each.

**A wrong step.** At first, every noise penalty decayed. On the seed 91401, a large set with `shared_noise@0.12` then regained a fifth of its weight, and cost rules-40k .0197 against a margin of .017.
At the network stage's end, such attackers have penalties of 43 or 44, and the honest unit had 28 to 31. So a penalty of 38 or more lasts. That job now loses .0093.

**Tests.** `test_large_members_are_not_blamed_for_noise_that_they_cannot_cause` and `test_only_a_finding_or_high_penalties_outlast_the_network_stage`.

**Cost.** A hostile member with over 30% of a class, or the largest one of a coalition whose noise is just above the limit, loses weight more slowly.

## Three more causes in the network stage

The screener's inputs were recorded for two jobs, and each lowered member's statistics were printed.

| Cause | Recorded | Fix |
|---|---|---|
| The noise screen took the reference's own error for noise | The missed part had 0.5 to 0.7 of that error's norm, and 1.3 to 1.8 times the limit. One chance correlation removed 80% of a unit's weight | Below that norm, a large member's evidence is capped as it is in a sum with noise |
| The reference screen's z-score grows with the whole discrepancy | Contributions of 0.06 to 0.14 sampling errors had z-scores of 5 to 6 against discrepancies of 3 to 4 errors | A z-score does not count if 30% of a class with that offset per row would stay below a fifth of the sampling error |
| Random initial weights looked like partly false labels | The largest member's z-score of 4.3 was doubled in the first round. Its absence then kept the sum biased | That rule starts with the second sum |

| Mean honest weight; the lowest large member | Before | After |
|---|---|---|
| `card_window-900k`, `input_injection@1` of a small set, seed 80401, 20 rounds | .90; 3/16 | .97; 1 |
| `instant_scams`, all honest, seed 2, 8 rounds | .85; 3/16 | .99; 1 |

Both seeds tuned the changes, which were measured only together. The next table has networks of the seeds 6301 to 6305, which tuned nothing. It includes the
[changes to lookup weights](../../decisions/margin-with-lookup-columns.md#the-padded-attack-with-a-small-reference). No job named an honest member.

| | Before | After |
|---|---|---|
| `bank_pilot`, all honest: mean AUC; the lowest member's mean weight | .9257; .87 | .9260; .93 |
| A table of 400 rules, all honest | .8250; .99 | .8243; .98 |
| Its loss to a small set's `shared_noise@0.12`: median (worst) | .0038 (.0053) | .0028 (.0061) |
| To a large set's, against all honest | .0103 (.0126) | .0102 (.0120) |

| Failed attempt | Result |
|---|---|
| Ignore a large member's first unit of evidence in every sum | Five tests of attacks fail |
| Cap the evidence at every noise level, at the severity's square, half of that, or half of its cube | One attacker with a quarter of the rows keeps .06 to .12 of its weight on one seed of five, against a limit of .03 |
| Cap it at its expected value for that member alone | Three large attackers keep a quarter of their weight |
| The second fix up to half of the sampling error | A hostile unit at 0.39 recovered, and a job of six rounds lost .01701 against the margin of .017 |

**Tests.** `test_unit_is_not_blamed_for_an_excess_below_the_error_of_the_reference`, `test_slight_offsets_of_large_members_are_no_evidence_against_a_biased_reference` and
`test_overlapping_classes_are_no_evidence_in_the_first_round`.

**Still open.** If the missed part exceeds the reference's error, a unit can be blamed as before. None of the attempts passed the expected failure that shows it. In one round, such a unit's
products equal those of a member of a coalition, and the screener has no vectors with which to compare two rounds.

**Cost of the first fix,** from an independent model tester. Large hostile members gain from the cap too. These networks have 60 members, 40,000 fraud rows that follow rules, about 250 reference
fraud rows and two live replicas. Three members with up to 30% of the fraud rows use `ipm_offset@2` with `count_inflation`.

| Seeds 7 to 10 | AUC | Hostile weight |
|---|---|---|
| Before these and other changes to screening | .8251, .8419, .8375, .8246 | .65, .50, .24, .41 |
| After them | .8186, .8269, .8254, .8256 | .75, .65, .75, .73 |
| After them, without the cap (seeds 8 and 9) | .8370, .8374 | .33, .40 |

All honest, seeds 8 to 10 reach .847 to .852. The whole job of seed 7 loses .017 instead of about .014, within the margin of .025.
**Failed attempt:** capping only up to twice `max_noise_norm` changed neither seed 8 nor seed 9.
