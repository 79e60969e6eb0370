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
