# Screening the boosting stage's histograms

**Problem.** A sum has up to 16,000 cells, and the reference has a few rows per cell, so the network's comparison with the reference does not carry over.
An unweighted norm is dominated by the root's cells: by calculation, a coalition within it could put more than a class's whole mass into one leaf.

All figures are single runs in process, with an honest network stage and attackers who start with boosting. They are test AUCs. The stage itself changed
during this work, so compare only within a table.

## Norms in sampling errors
The random vectors weight each coordinate by its inverse sampling error. Eleven cover the cells, four the leaves, and one is the proposed step. The centre is the
members' weighted median, which drift does not move. The typical distance `sqrt(a / rows + b)` is fitted in each round: on rules-40k, a large member
differs like a sample of 150 fraud rows.

## False splits
Fifteen colluders whose offsets equal their own sampling errors, all in one cell per probe, outweigh the true split. No norm shows that, and with 4% of the rows they removed
most of the stage's gain. Their cells are aligned with the sum's class difference, though: mean cosines of .15 to .47, against at most .10 for honest members.

| rules-40k, 60 rounds; the network has .8256 | Honest (weight) | `false_split` | `@2` | `@2`, with exaggerated leaves |
|---|---|---|---|---|
| Norm limits alone | .8322 (1.0) | | | .8276 |
| Cosines above 0.1, in vectors over cells and leaves | .8326 (.98) | .8270 | .8253 | .8321 |
| The same over the cells alone | .8320 (.99) | .8282 | .8297 | |
| The same, with more weight on small cells | | .8272 | | |
| All cosines | .8314 (.91) | .8311 | | |
| **All cosines, decaying by 1/32 per round** | .8324 (.95) | .8290 | .8301 | |

Without decay, an honest member with a mean cosine near 0 would drift to 1/16 in a long stage. With a tenth of the fraud rows and a whole stage (network .8225, honest .8353,
no screens .8362), `false_split` left .8287 without this screen, and .8324 with it. A set with 30% of the fraud rows still removed the whole gain, with an earlier version.

## Two failures with honest members
- **A squared and remembered penalty diverged.** On instant_scams, the member with a quarter of the rows exceeded the limit on the proposed step, because it proposes much of
  that step. At a lower weight the rules fitted it worse, so its excess grew. The validation AUC fell from .940 to .753, and 18 members were named. Now an update keeps the effect
  of one at the limit, up to three times that limit, and the limits are wider. The stage ends at .9335, against .9339 without screens.
- **A member with 85% of a class was the median itself,** so the typical distance was 0, and small members were excluded. It now has no vote on that distance.

The wider limits let `leaf_reversal@5` cost .0099 on rules-40k. Lasting opposition to the proposed values now counts like alignment, and it costs .0032.

## Not kept
- Equal totals of a probe's columns can be checked exactly, but an offset that adds to one cell and subtracts from another passes, and the noise makes the totals unequal anyway.
- Excusing a member whose residual explains the step rows' difference needs a cosine above .99, which the step rows' sampling error does not allow.
  So a confirmed pattern's holder is not protected in this stage.
- Confirming each leaf on the step rows: a leaf with 1% of the mass has about ten effective fraud rows there.

## The alignment screen cost card_window most of the stage's gain

Real jobs ended near .943, and a simulation without screening at .946. A comparison of 30 rounds had cleared the screen, wrongly: the loss starts after about 30 rounds.
So one job (seed 1; network .9414; .367) was forked at the end of its network stage, and each copy changed one thing. Cells are the AUC and the recall at 0.1%, on the test
table's fraud rows and its first 400,000 legitimate rows. That makes this seed and table tuning data.

| Change | Round 40 | Round 80 | End, round 155 |
|---|---|---|---|
| None | .9442; .386 | .9444; .392 | .9445; .396, after .9420; .343 at round 120 |
| The members' exact vectors under the screen's weights | .9415; .322 | .9421; .373 | |
| The exact vectors under their true weights | .9452; .394 | .9463; .410 | |
| The same without noise | .9451; .403 | .9462; .411 | |
| A pool without limits or score noise | .9423; .356 | .9435; .376 | |
| About half the learning rate | .9418; .338 | .9432; .382 | |
| No screen | .9451; .396 | .9460; .402 | .9469; .411 |
| No alignment screen | .9449; .394 | .9460; .406 | |
| Twice the norm limits | .9440; .384 | | |
| No evidence from opposition; or that evidence times the member's weight | .9415; .336 and .9443; .388 | | |
| No limit along the proposed values | .9453; .401 | .9461; .408 | .9469; .416 |
| **The weight falls from a penalty of 96, not 32** | .9450; .394 | .9460; .403 | .9468; .412 |

The weights were the cause; noise, rounding and the pool were not. The lowered members were small ones with almost only legitimate rows. A penalty of 32 is a lasting cosine of .03,
although honest members reach .10. My reading of their traces: once lowered, their regions look fraudulent, the rules move against them, and the limit along the
proposed values keeps them near a weight of 0. I first blamed the evidence from opposition, which was wrong.

Two changes repair it. Their costs on rules-40k, with a tenth of the rows hostile, are the report AUC of one seed:

| | Honest | `false_split` | `@2` | `leaf_reversal@5` |
|---|---|---|---|---|
| Before | .8498 | .8442 | .8459 | .8476 |
| No limit along the proposed values | .8484 | .8430 | .8455 | **.8278** |
| **From a penalty of 96** | .8505 | .8436 | .8452 | .8481 |

The chosen change leaves honest members 99.6% or more of their weight there, against about 95%. `false_split` now costs .0069 in place of .0056. The feedback itself remains:
an honest member with a lasting cosine above .09 can still enter it.

**The gain did not carry over in full.** Whole jobs on the unused seeds 3101 to 3105 had a median of .9444; .392, and a worst of .9431; .375. Their rounds and weights
were not recorded, so it is unknown whether they entered the feedback, ended early, or selected a smaller blend.

## A shared budget

The feedback remained, and an all-honest instant_scams job named two members. The recorded products showed how little those members matter. On card_window and instant_scams, those with the highest penalties
moved the cells by about 0.01 of the sum's sampling error each. So updates now get their whole weight back, the cheapest first, while their effects fit into one budget. That includes a weight
inherited from the network stage, unless it is 1/16. The budget replaced an allowance for light groups.

| Budget in the cells, in the sum's sampling errors | Replayed rounds in which every member keeps its whole weight: card_window; instant_scams | `false_split` on rules-40k |
|---|---|---|
| None | 39%; 0% | |
| 0.5 | 100%; 87%, on a recording with the feedback | Costs .0117, because the budget restored the colluders |
| 0.05 | 87%; 10%, from here on a recording without limits | |
| **0.1** | 100%; 100% | Costs .0066 at round 40 |

## A token bucket

The budget was not enough once members were [absent](absent-members-in-rules.md). One round's leaves singled out a region, and two honest members went from 0.14 of the limit along the proposed values to 1.1 and 1.9.
Lowering them biased that round, the next leaves aimed at the same region, and within three rounds a dozen members had 1/16. With no limit at all, no such excess lasted.
So each member now has a credit of four limits, which refills by 1/8 per round. That raises an attacker's lasting effect by an eighth.

| A tenth of card_window, round 40 (honest weight) | 10% slow | `ipm` and `score_shift` |
|---|---|---|
| The budget alone | .9427; .358 (.966) | .9394; .316 (.962) |
| No limits | .9437; .361 | |
| **With the credit** | .9437; .361 (1.0) | .9439; .362 (1.0) |

`leaf_reversal@5` then cost rules-40k nothing in AUC at round 40, and .007 in recall. An honest excess that outlasts the credit and exceeds the budget would still start the feedback.

## False splits fill the queue

One hostile member with 9% of the fraud rows is not screened by its alignment, and `false_split@2.5` stays within the norm limit. The false children became no rules, but their gains drew most of the later probes.
The limit along the proposed values makes it expensive to confirm them all in the next round's leaves. So a child's priority now follows that confirmation.

| rules-40k, round 40 | Honest | `false_split`, 15 members | `@2.5`, one member |
|---|---|---|---|
| Children enter the queue at once | .8531 | .8465 | .8466 |
| Gains above 8 count logarithmically, with the budget of 0.5 | | .8423, against .8447 | |
| One round later, by their confirmation | | .8507 | |
| And a probe's own priority never rises | .8560 | .8526 | .8523 |
| **And unconfirmed children take the unused probes** | .8543 | .8515 | |

The fourth row delays a stage's second level by a round, which failed `test_copies_of_a_column_do_not_make_the_steps_overshoot`. It also failed `test_strong_noise_does_not_harm_the_network[30]`.
That test depends on its seed: of five seeds, one fails before the change, one with the fourth row, and two with the last.

## What the grid found

These are losses of AUC and recall against an all-honest job, on the seed 80401, before and after each change.

| Table and hostile set | Before | Change | After |
|---|---|---|---|
| rules-40k, small, `padded_lookup_injection` and `false_split` | .0037; .039 | [A bound on each lookup weight](margin-with-lookup-columns.md) | .0038; .002 |
| card_window-900k, large and absent | .0189; .086 | [The test for missing fraud rows](absent-members-in-rules.md) | .0129; .039 |
| card_window-900k, small, `leaf_reversal@5` | **.0124; .101** | The two below | .0019; .013 |

Before its change, the second row's set also cost .0168 with `shared_noise`; that run was not repeated.

In the last row, the hostile members with over 5% of a class gave no evidence by opposing the proposed values. After 50 rounds their offset exceeded the remaining gain, the AUC fell from .945 to .931, and the job
ended with the network alone. Now opposition counts for every member, and a stage can end with its best version's rules. In a fork of 36 rounds, the first change alone lowered the hostile weight from .83 to .45.

**Open.** With the same table, `ipm` members with a tenth of the legitimate rows were excluded, and 14 honest members were named from round 69 on. I did not trace it; it resembles the feedback above, beyond the credit.
On card_window, `input_injection` made the network stage lower 44% of the honest weight, and the boosting stage inherited that. Letting such weights recover would release the attackers too, and was not tried.

## The step rows confirm an excess

Both open cases were traced on card_window-900k, with the seed 80401. The [noise screen](../bugs/screening/noise-screen-blames-large-members.md) had lowered the large members. The named members were small banks that
refer their fraud to an investigation unit. When an excluded member unbalanced their region, the alignment screen lowered one. The next proposals raised that region's scores, and all its banks opposed them, by up to 57 times
the limit along the proposed values. They lost their weight, so the rules raised the region again. In six rounds, the feedback was beyond the credit and the budget.

An attacker that reverses the leaves opposes the proposals in the same way, so no statistic of the members separates the two. The step rows do:

| Support of the proposed values, in class masses | The screened sum | With the lowered members | The step rows |
|---|---|---|---|
| The feedback, rounds 58 to 61 | .17, .19, .15, .06 | -.02, -.15, -.40, -.72 | .08, -.08, -.28, -.63 |
| `leaf_reversal@5`, rounds 46 to 58 | .18, .10, .07, .09 | .00, -.03, -.04, -.02 | .15, .13, .12, .14 |

The step rows' standard error is about .04. If they differ from the screened sum by 1.5 such errors, lowered members whose support closes the difference get their weight back for that round, as far as it closes.
Their effect on the cells and the leaves must be smaller than that on the support, so a false confirmation admits no more than the difference. A confirmed round is no evidence for a finding, and lowers the alignment penalty.

| One run each | Before: AUC after 90 rounds; honest members named | With the confirmation |
|---|---|---|
| `input_injection@1`, `false_split@2` and `leaf_reversal@-2`, with an honest unit at 1/16 | .937; 7 | .9405; 0 |
| `leaf_reversal@5` (mean hostile weight) | .9451; 0 (.47) | .9455; 0 (.62) |

**Not built.** A lower limit on each leaf's mass from the step rows would act on the cause, but drift would make it bind in honest jobs.

**Left.** The confirmation stops the growth of the feedback, and not its start. In the last run, and under a large set's `shared_noise`, a few small banks still had 1/16 or less for most of the stage, without a finding.

**Noise that starts with the stage.** The grid's attacks start in the first round, so the stage inherits their penalties. With `shared_noise@0.12+start@32`, a large set kept .82 of its weight on rules-40k (seed 91402), and the stage
ended after 19 rounds at .8371, against .8645 for all honest and .8517 without the set. The likely cause is that a member with over 5% of a class is judged only against the other members' sum. [The correlation screen](correlation-screen.md) now covers it.
