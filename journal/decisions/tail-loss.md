# The tail loss and hard negatives

## Problem

On the month data, the recall at 0.1% false positives was 22% below pooled LightGBM's at an equal AUC. The pair loss caps a
legitimate row's coefficient at 1, so the top 0.1% of the rows carry about 1% of their class's weight.

Figures are from the in-process runner. "Day 38" has data seed 1, on which LightGBM's recall is .309. Unless marked, they
are tuning runs of one to three seeds; one run's recall varies by about .015. Final figures are in [the earlier results](earlier-results.md).

## The first prototype

`experiments/learning/tail_ramp_and_centred_penalty.patch`, for commit aceec95. Day 40, one seed:

| Loss | AUC | Recall |
|---|---|---|
| Pair loss | .9262 | .312 |
| The same with five times the legitimate rows | .9259 | .281 |
| Cross-entropy at a class ratio of 25 | .9269 | .372 |
| At 100; with five times the rows; without sum noise (diverged) | .9211; .9238; .9092 | .365; .403; .155 |

So the loss, not the sample, caused the gap. The prototype added both losses at a ratio of 45, and blended the tail in over
rounds 12-18. Its hard negatives gained .0025 AUC on mixed-1000 and .0030 on day 40. The tail loss from round 1 without them
cost 5-11 rounds. It had two faults: regional-300 reached its target 2-7 rounds later, and in warm starts a new pattern's scores
oscillated while screening cut its holders. Four times the uncovered damping and a longer weight average did not prevent that.

## When the tail loss starts

| Start | Rounds to target: mixed-1000 | regional-300 |
|---|---|---|
| Never | 12-13 | 12-14 |
| Blended over rounds 1-9 | 16-18 | 18-19 |
| Over rounds 8-14 | 13-15 | 14-19 |
| **At the pair loss's plateau, at once** | 13 | 13-14 |

## The oscillation

The variants are switches in `experiments/learning/oscillation_variants.patch`, for commit aceec95.

The pattern's median score moved by up to 19 units in one round, and by 10 under the pair loss. The reference has only a few
rows that resemble it, so the curvature lacks its direction. The column shows the standard deviation of that change.

| Warm start on day 38, every term trained | Oscillation |
|---|---|
| No remedy | 4.0 |
| A rank-one curvature term from the discrepancy, at three strengths | 3.1-3.7 |
| A secant term from the last two gradients | 3.5 |
| Damping in proportion to the L1 penalty | 3.6 |
| 8 or 33 times the uncovered damping, with or without a memory | 2.1-2.3 |
| **A damping gain of at least 10, momentum 0.6, and all rows scored before the first round** | 1.1 |
| The same with a gain of 25 | 0.35 |

On 80 inputs (1.5 without a remedy), reweighting the rows whose scores change most gave 0.7 for a second solve, damping by each
input's z-score 1.5, momentum 0.5 alone 0.8, damping and momentum together 0.4, and the initial scoring pass then 0.3.

A wrong guess: that the L1 penalty reset the pattern's weights each round. Their penalty was near 0; the change came through two
terms of one input, spread over all units. Rank-one terms fail because noise dominates the discrepancy.

A gain of 25-40 is too slow for cold starts (AUC .9252 against .9305) and for slow members (a rare pattern: .925 against .973).
At 10, the switch to the tail loss still overshot. On the working set, in a cold start:

| Added | Oscillation | Recall |
|---|---|---|
| Nothing | 4.2 | .303 |
| A limit on one row's score change | 2.0 | .298 |
| And every reference row as a candidate for the curvature | 1.0 | .309 |

The final code has 0.4.

## Screening

A second wrong guess: that the oscillation made screening cut the holders. With stable scores, the main holder still fell to 1/8 in
most runs. Its z-score was steadily 4-7, because the tail loss gives a real pattern a larger gradient. The fix is in the screen.
The tail loss also adds to every fraud row's mass, so false labels stand out less than under the pair loss.

## Hard negatives

The prototype split the table in two and learned priorities from its batches, so a warm start's first rounds had none. Members
now score all loaded rows once in 16 rounds, and one weight per row keeps the mean unbiased. On mixed-1000 both gave .9344-.9345.
A whole batch of hard rows instead of half, and hard negatives under the pair loss, gained under .0005.

## Constants

A two-level design of 32 runs per table. Units are .0001 AUC and .001 recall; standard errors are 8 and 6 on day 38, and 3 and 2 on mixed-1000.

| Change | Day 38: AUC | Recall | mixed-1000: AUC | Recall |
|---|---|---|---|---|
| Class ratio 35 to 80 | +16 | +10 | -7 | +7 |
| L1 penalty times 1.7 in refinement | -18 | -18 | -6 | -2 |
| Momentum 0.6 to 0.8 | -12 | +4 | -1 | +1 |
| Average decay 0.5 to 0.7 | -10 | -16 | -1 | -1 |
| Dropout 0.2 to 0.28 | -3 | -9 | -4 | +1 |

The ratio stayed at 45, because mixed-1000 has no AUC to spare.

## Missed targets

None of these variants was adopted. They ran on commit 1eae45e, or for the drift shortly before it.

**Warm starts on unchanged files drift.** `synth --preset cards` with 4,800 fraud rows at a rate of 3%, one seed. Cells are the report AUC.
At a rate of 0.1%, a deployment lost .0005 per job.

| Variant | Cold start | Third warm start |
|---|---|---|
| Default | .9097 | .8989 |
| `objective = "pairwise"` | .9208 | .9199 |
| No sum noise; no screening | .9169; .9079 | .9107; .8979 |
| Class ratio 8; 1.2 | .9180; .9192 | .9111; .9174 |
| The pair loss at full weight | .9201 | .9054 |
| Half; twice the L1 penalty | .9090; .9238 | .9051; .9207 |

That points to overfitting: the same rows recur, and the validation AUC fell by only .002. Twice the L1 penalty is no default, as the next table shows. The cause and the fix are in [warm-start-drift.md](warm-start-drift.md).

**The month's AUC, and bank-03.** Ten daily jobs average .9095 against LightGBM's .9123. The whole gap is on days 32-35, when the new pattern has few
labels or none. Cold starts on day 34 of data seed 7, means of two seeds:

| Variant | AUC | On old patterns | On the new one | Recall at bank-03 |
|---|---|---|---|---|
| Pooled LightGBM; bank-03's own | .9141 | | | .306 (own) |
| The daily warm start (one run) | .9010 | | | .162 |
| Cold start | .9176 | .9276 | .887 | .250 |
| No sum noise | .9285 | .9295 | .926 | .249 |
| No screening | .9116 | .9238 | .875 | .188 |
| 60 rounds | .9117 | .9269 | .865 | .258 |
| Half; twice the L1 penalty | .9037; .8979 | .9189; .9246 | .857; .816 | .173; .174 |
| Unscreened, then eight rounds on bank-03's rows alone | .9273 | .9196 | .951 | .312 |

So the warm start and row hiding each slow a new pattern. bank-03 also has far more of the pattern than the consortium does. Only a
model of its own matched training alone, and the product has no such step.

**Small tables and flights.** Medians of five seeds:

| | Before | Default | `pairwise` | No sum noise | No screening |
|---|---|---|---|---|---|
| flights | .9054 | .9027 | .9040 | .9032 | .9039 |
| birds | .8747 | .8721 | .8734 | .8731 | .8764 |
| searches | .7197 | .7173 | .7171 | .7201 | .7198 |
| hotels; admissions; pharmacies | .9501; .8014; .8842 | .9472; .7990; .8818 | | .9536; .8008; .8838 | |

Row hiding explains searches and the last row, and screening explains birds. On flights no single part does: the tail loss and screening each account for about half.
