# Steps and selection guard the recall

> Superseded by [one-stopping-rule.md](one-stopping-rule.md).

## Problem

On `card_window`, a job's recall at 0.1% false positives fell from .19 to .007, and that version was published. The AUC hardly changes when a few
legitimate rows in a thousand move to the top. The 8,192 legitimate validation rows put only eight rows above that threshold.

## Which rows

| Option | Decision |
|---|---|
| More validation rows | Not built. They need a larger upload, and a small held-out table does not have them |
| The members' shared scores | Not built. Small members clamp them at the 99th percentile and add noise, they are a round old, and hostile members could force rejections |
| **The step rows too** | They give 32 false positives and at least three times the fraud rows. Training on them favors the newer model, so they can hide a loss, but not invent one |

The cost is one more forward pass over up to 32,768 rows per round, on three threads. It was not timed.

## The rule

A loss counts if the two versions' intervals do not overlap, at 0.1% or at 1%. The second rate serves small tables. Ties count in proportion, or a coarse table
could not rank a cell with 2% of the legitimate rows first.

A step is rejected only if it halves the recall, because the descent's pair loss lets it vary: .257, .265, .212 and .264 in rounds 6 to 15 on `card_window`.
Selection allows a fifth. If a newer version has a clearly higher AUC and a clearly lower recall, the AUC wins, or one lucky early version could block all later ones.
Neither share was tuned.

The guard can delay a pattern that the reference lacks. In `tests/training/quality/test_member_fraud_burst.py`, early steps towards the burst have no recall on the reference rows, and are rejected.

On a table of 250 prices with experimental screening, selection kept version 8 against one with .017 more validation AUC, because the recall at 1% had fallen from .076 to .022.
The gain was just under the limit of a rejection. A lower limit was not tried.

## Reversed labels

A warm start on reversed labels could lose its fallback to the parent, because the validation AUC rose by chance. The fallback now stays while the members' own scores have an AUC below 0.5.

## Tests that were replaced

| Test | Why it was wrong | Replacement |
|---|---|---|
| `test_scores_of_the_pattern_do_not_oscillate_in_a_warm_start` | It limited any change of one seed to 0.3. The median of 20 seeds was 0.32, with and without these changes | It limits every reversal of five seeds to 0.3, and the mean change to 0.2. A single jump may now be larger. With a least damping gain of 3 instead of 10, four seeds fail |
| `test_clipping_costs_little_auc_with_a_coarse_pattern_that_the_reference_lacks` | Selection publishes an arbitrary early version, from .72 to .85 AUC, with and without noise | It compares the last trained versions, with half the limit |

The second shows an open fault: the trained version has .86, and the published one as little as .74. `tests/known_issues/test_discarded_patterns.py` now has it.

## The boosting stage

Its final blend was first selected by the AUC alone, and one small job's recall at 1% fell from .108 to .062. A job now keeps the network alone if the
rules lose a fifth of its recall, by the rule above. Only the validation rows count, because the rules fit the step rows closely. That job was not run again, and a loss of its size
can be within the sampling error of a small table.
