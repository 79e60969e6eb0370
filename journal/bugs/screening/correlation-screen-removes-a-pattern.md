# The correlation screen removes a bank's pattern that the reference lacks

It was a regression against 0.5.0. [A second fix](#the-second-fix) keeps most holders that the first one lost.

- **Found by** an independent model tester of [the fix](../../decisions/correlation-screen.md), with `fedauc simulate` on rules-40k. All 100 members were honest.
  One held 2,893 of the 40,000 fraud rows. Some of those were replaced by a conjunction of three intervals, which no other table had.
- **Symptom.** The member loses its weight once the rules have found the pattern, and the later rules undo the earlier ones. It gets no finding, so the report does not say `unconfirmed pattern`.

| The pattern's rows, and the seed | Its AUC in 0.5.0 | With the screen | The member's share of its fraud weight, in 0.5.0 and with the screen | Status |
|---|---|---|---|---|
| 480, 1 | .666 | .699 | 1.01; .87 | `participated` |
| 870, 1 | .873 | .822 | 1.00; .98 | `participated` |
| 870, 3 | .855 | **.617** | 1.00; .67 | `excluded` |
| 1,300, 2 | .914 | **.599** | .99; .44 | `excluded` |
| 1,300, 4 | .882 | **.613** | .90; .48 | `excluded` |

The held-out AUC did not fall, because that table lacks the pattern. On rows with the pattern at its true share of 2.2%, two runs in process lost .0030 and .0047.

- **Controls.** With the pattern in the held-out table, its AUC was .882, and the member kept .99. A pattern that 34 members held, and that the reference lacked, had .943 against .941 in process.
- **Cause.** The first guess was a lasting offset from the step rows. That was wrong: at its whole weight, the holder's evidence stops growing once the rules have learned the pattern.
  But for 5 to 25 rounds, dozens of leaves contain the pattern, and the holder's contribution is up to three standard errors of the step rows. One such round lowers it to 1/16.
  The leaves then get their values without the pattern, the next splits find it again, and the evidence stays.
- **Fix.** The leaves' evidence changes at a quarter of the rate if it is against a single member. A leaf also counts less if its proposed value shows that the last sum had far more fraud there than the step rows.
  The first change has most of the effect: alone, it gave .90, .82 and .86 on three of the jobs below.

## Results

These are forks of one network stage, in process, with 100 members. A box of three intervals had 30% or 45% of the fraud rows of a member with 7% of them. A box of two had 70% of a member with 3%.
Each cell is the pattern's AUC. All seeds were seen while choosing among the options, so none is an unused one.

| The pattern's share of the member, and the seed | Before | Now | Without the screen |
|---|---|---|---|
| 30%: 1, 16, 21, 23 | .62, .71, .81, .64 | .85, .86, .83, .86 | .85 on seed 1 |
| 45%: 2, 12, 22 | .65, .70, .66 | .91, .91, .90 | .91 on seeds 2 and 12 |
| 45%: 15 | .54 | **.59** | .88 |
| 70%: 13, 14 | .53, .55 | **.54, .61** | .70 on seed 13 |

These are AUC losses against all honest, on the seeds 1 and 31, with `count_inflation`. Runs of one seed differ by about .002 once any weight differs.

| Hostile set and attack | Before | Now |
|---|---|---|
| Small, `shared_noise@0.25` | .0032, .0013 | .0035, .0004 |
| Small, `leaf_noise@0.4` | .0033, .0020 | .0031, .0005 |
| Large, `shared_noise@0.12` | .0099, .0132 | .0101, .0149 |
| Large, `isotropic_noise@0.05`, seed 31 | .0102 | .0110 |
| Large, `ipm_offset@2` | .0139, .0159 | .0143, **.0175** |
| One member with a tenth of the fraud, `leaf_noise@0.3` with `intermittent`, seed 1 | .0006 | **.0073** |

**Cost.** The last attack now keeps its whole weight, and stays within the margin of .009. The one above it is near the margin of .017, and exceeded it once.

An independent model tester repeated that attack with `fedauc simulate`, on one member of 96 with 9.5% of the fraud rows. Nine runs had strengths from 0.14 to 0.5, in every round or in one of two, three or five.
They lost .0010 to .0063, and none excluded the member. Three members that took turns with `leaf_noise@0.8` lost about .002.

## What failed

| Option | Result |
|---|---|
| Leaves count less by their mismatch, alone | It passed the first three jobs, and then failed on four of four others |
| The same for mismatches of either sign, with the single member's rate | It also kept the holder of seed 14 (.71), but `ipm_offset@2` cost .0156 and .0192 |
| Add the mismatch to the step rows instead | Overlapping leaves make the estimate up to 20 standard errors too large, which dilutes every z-score |
| Let negative z-scores lower the evidence without a limit | `ipm_offset@2` kept .75 of its weight instead of .65. For the member with the most evidence only, a coalition with bursts failed `test_net_offset_is_bounded_for_any_division_among_members` |
| The same only for members that support the proposed values | The holder opposes them in every other round |
| Count a member as single while its rivals are below the threshold, instead of half of it | It kept the holder of seed 13, but failed that test too |
| Exempt a single member, or leave it half of its weight | Without the screen, one member with a tenth of the fraud rows costs .021 to .024. With half, the pattern's AUC was .77 instead of .91 |
| Remove the leaves' second coordinates from the vectors | One of six jobs kept the holder |
| Whiten the leaves by the step rows' correlations | None of three |

## The second fix

On a variant of rules-40k with 100 members, three of six further jobs still lost the holder.

- **Wrong guess:** that the holder's contribution alternates in sign because the steps overshoot. At its whole weight, its support of the proposed values is positive in every round, at 2 to 13 standard errors of the step rows.
  It turns negative only after the first reduction. So that reduction is the fault, and the members' overlap sums were not needed.
- **Cause.** The cells' evidence often reached the threshold before the leaves' did, and the limit on the support exhausted the credit.
- **Fix.** The evidence against a single member is slow in every part. And `screening/pattern_allowance.py` exempts the member with the most support from new evidence, if that support is at least twice its other differences in the leaves.
  Noise has no such support. A hostile member can add it, so all members share a budget for the squares of their exempt effects, and the limits on the cells and the leaves still apply.

| Each cell is the pattern's AUC | 70% of a member's fraud, seed 1 | The same, seed 2 | 45% of a larger member's |
|---|---|---|---|
| Before | .57 | .62 | .64 |
| Slow evidence in every part | .69 | .68 | .78 |
| And a credit that a single member spends slowly | .64 | .86 | .82 |
| **Slow evidence, and the exemption** | .86 | .86 | .93 |

That table's exemption was limited to 16 rounds. It kept 15 of 16 further holders, whose patterns had 2% to 4.4% of the fraud rows. The network stage had lowered the last one.

**A count of rounds was a mistake.** I widened the exemption until it kept that holder too, and sets of five attackers gained nothing by it. But a single member with a tenth of the fraud rows, and with `leaf_reversal@-16` and `leaf_noise@0.6`,
then cost **.023**, against a margin of .009. With attacks in every third round, limits of 16, 8 and 5 rounds cost .018, .011 and .008. The harm follows the squares of the effects, so the budget now counts those.

| With the budget | Result |
|---|---|
| That member, with eight mixtures of the two attacks, on one seed | Losses of .0028 to .0057. Its exclusion costs about .003 |
| Ten holders of 2.1% and 4.4% of the fraud rows, on five seeds that selected nothing | All kept their whole weight. The patterns' AUCs were .85 to .94 |

The holder that needed the wider exemption was not run again, and its effects exceed the budget. Hostile members can also use up the budget.

**Left.** The expected failure in `tests/known_issues/test_unconfirmed_patterns.py` still fails. Its holder leaves the network stage with an eighth of its weight, and its cells exceed their limit sevenfold before any rule proposes the pattern.

**Tests.** `test_boosting_learns_one_members_pattern_that_the_reference_lacks`, `test_member_whose_offset_supports_the_proposed_values_is_exempt_within_a_budget` and `test_lasting_offset_of_a_single_member_is_bounded`.
