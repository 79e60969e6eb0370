# A wide table trains a working set

## Problem

wide-1000 is a table of 34 columns with 366 derived and uninformative ones added. aceec95 trained its 1,943
terms (167,000 weights), and ended at AUC 0.921. The 34 source columns alone give 0.936. So the added columns
cost ten times the bytes and 0.015 AUC.

Input noise and damping do not grow with the width beyond 40 inputs. The L1 penalty does, which was the first
suspect, but the trained uninformative terms and their random initial weights cause most of the loss:

| wide-1000, unscreened, round 28, one seed | AUC |
|---|---|
| aceec95 | .915 |
| L1 width factor limited to 1; to 2 | .920; .917 |
| Limited to 2, and initial input weights times 0.2 | .925 |
| Only the 34 source columns | .936 |

## The prototype

`experiments/wide_tables/` runs on aceec95. It starts from the 128 terms with the largest marginal z-scores and
up to 16 pair inputs, takes all other inputs and squares as round 1's candidates (100,000 coordinates), and
quarters their count each round. Cells are aceec95 / prototype, as means of two to ten runs.

| Data | AUC | Thousand coordinates per job and class |
|---|---|---|
| wide-1000 | .9199 / .9325 | 3,675 / 736 |
| wide-20 | .7211 / .7465 | 4,211 / 272 |
| Month | .9308 / .9322 | 2,838 / 668 |
| weak-100 | .8651 / .8674 | 2,323 / 845 |
| parities-100 | .8080 / .8179 | 1,767 / 375 |
| The 34 source columns, selection forced on | .9361 / .9370 | 485 / 484 |
| flights, selection forced on | .9042 / .9044 | 543 / 432 |

The last two rows are why narrow tables stay as they are.

| Prototype without (2-4 runs) | AUC change | Coordinates |
|---|---|---|
| Retention of large weights | Month -.009; wide-1000 -.001 | -23%; -11% |
| Rotation after the first rounds | weak-100 -.008; parities-100 -.002; wide-1000 -.001 | -17%; -37%; -26% |
| The pair test | parities-100 -.012 | -14% |
| The lower additive threshold | weak-100 -.006 | -18% |
| Selection per term (whole inputs instead) | weak-100 -.001 | +163% |
| The narrow start | parities-100 -.002; wide-1000 0 | -15%; +2% |

What failed there:

- The first design lost 0.007 on the month table. It removed `token_age_days`, probably because the reference
  rows lack the pattern that needs it, and so its curvature. Retention repaired that.
- Permanent early elimination was not built: after round 2, two source columns ranked below 400 of 761 inputs.
- A test that ignores the curvature's sampling error selects every term.
- A parity of three columns without marginal effects is lost. The full model did not learn it either.

## Layout

The prototype mapped every stored vector from one set of terms to the next. The product keeps whatever outlives
a round in the full layout, with zeros, and compacts only within a round. The selected set is then not state at
all: it is the terms with nonzero weights. A rejected step, a selected earlier version, a warm start, a changed
feature spec and a parent from aceec95 need no code of their own, and model files keep their format. The price is
668 KB of weights in each log record. The trainer's state, 1,384 KB, is compressed to 114 KB.

## From the prototype to the product

Tuning seeds 1-3, in process, with screening, before the tail loss. Rows are cumulative.

| wide-1000 | Final AUC | Round of AUC 0.930 | Thousand coordinates; rounds |
|---|---|---|---|
| Sweep over four rounds (38,000 coordinates in round 1); initial inputs by forward selection; retention from round 1 | .9313 | 21, 18, never | 623; 28 |
| Retention from round 3 | .9328 | 18, 22, 16 | 549; 27 |
| Candidates left out of the L1 width factor | .9329 | 15, 16, 15 | 540; 26, fixed |
| No inheritance between an input's terms; no limit of 16 pair inputs; curvature error factor 1, not 2 | .9357 | 15, 18, 15 | 634; 35 |
| Retention from round 5, after the sweep | .9362 | 15, 16, 16 | 641; 37 |

The fourth row's three changes each remove a constant. They were measured separately only on the smaller tables
(two seeds; the month's differences are within its noise of about 0.002):

| | Month | weak-100 | parities-100 |
|---|---|---|---|
| Third row above | .9283 | .8655 | .8171 |
| Basis functions inherit no z-score | .9312 | .8681 | .8187 |
| That, and inputs inherit none | .9294 | .8672 | .8180 |
| That, and error factor 1 | .9315 | .8648 | .8182 |
| That, and no limit on pair inputs | .9312 | .8681 | .8187 |
| That, and retention from round 2 | .9260 | .8664 | .8185 |

Wrong guesses and variants that were not taken, against the third row on wide-1000:

- With a stricter initial selection, retention from round 1 should have been harmless. It kept 260 terms instead
  of 120 for six rounds, and cost 0.0015.
- All basis functions of a selected input: .9331, with 6% more coordinates.
- 24 candidates instead of 64: .9331, with 15% fewer coordinates. A column that the sweep missed would be retested
  every 45 rounds instead of every 17, which is longer than a job.
- The true source columns as the initial set, as a bound: .9345.

## Together with row hiding and the tail loss

**Privacy noise.** The noise of a small sum is not proportional to the curvature, so rare and correlated terms
passed the test by chance: a month job uploaded 1,130,000 coordinates. The test now carries a second sample of that
noise through its forward selection, which gave 520,000. A first version estimated a term's noise only in the
directions of high curvature. With one such direction that is a t-test with one degree of freedom, and a unit test
found 27% false selections. All directions now count equally; month and wide-20 did not change.

**Hard negatives** lower the sampling variance of the legitimate class, and the test's variance follows their
inclusion probabilities. Alone, that changed nothing measurable on month (.9261 to .9254).

**The prototype's month result did not hold on next-day rows.** Its 490 report fraud rows cannot show 0.002. On the
4,000 of the next day, training every term was better. The table has blocks of eleven noisy copies of a hidden
variable. Each further copy adds too little to pass a test, but together they help.

| Day 40, means of 4-6 seeds | Next-day AUC | Recall at 0.1% | Thousand coordinates |
|---|---|---|---|
| Every term | .9286 | .369 | 4,046 |
| Working set, retained norm 0.1 | .9254 | .357 | 643 |
| The L1 width factor of the full table (first guess) | .9260 | .336 | 623 |
| Block-diagonal Kronecker factors, as the full table has (second guess) | .9253 | .368 | 566 |
| Additive threshold 1.41 | .9275 | .365 | 851 |
| Retained norm 0.03 | .9274 | .364 | 702 |
| **Retained norm 0.1 over the L1 penalty's row-count factor: 0.05 here** | .9279 | .368 | 713 |

A norm of 0.03 everywhere gave wide-1000 25% more coordinates at the same AUC. The chosen rule leaves wide-1000
unchanged, and costs the sparse wide-20 0.0016 (.7462 to .7446). The square root of the row count cost it 0.0035.

**A column that the reference lacks.** The first run of `benchmarks.quality.new_column` learned one of eight
cases. Selection was not the cause: screening excluded both holders, also on a narrow table, and validation
then published version 3. Both have been changed since.

**The initial selection stopped jobs from starting.** It adds 0.34 s to the initial snapshot, which the leader
computed on its consensus loop. On a loaded machine, wide-1000 went through 85 terms without a job. The snapshot is
now computed in a thread, while the report rows are uploaded.

**A parent from aceec95** has 1,943 nonzero terms, of which 71-84 have a norm above 0.1. One warm start went from
167,000 coordinates in round 1 to 15,000, and from AUC .9197 to .9329.

**The schedule cut the descent short.** With a plateau threshold of 0.0003 per round, the jobs whose descent ended
by round 21 finished at .930-.933, and the others at .935: the slope is about that threshold for ten rounds. A
threshold of 0.00017 gave .9342-.9359. Doubling the test's variance (.9318) or halving it (.9310) made it worse.

**Row clipping made the test blind.** When clipping moved from the coefficient table to each row's norm, the test
still used the whole table. With 20,000 legitimate rows under the tail loss, it assumed a deviation of 0.032 where
the candidates' gradients had 0.005, and a new column was missed in one of five warm starts. The first guess, that
privacy noise hid the column, was wrong. The test now clips the coefficients, and a test checks its calibration.
Seeds 11-15 found this, so the new-column results below use 21-25.

## Result

Commit 18e8d8e against aceec95, seeds 11-15: the median and the worst AUC, and median coordinates. The new figures
include the tail loss and row hiding. All five tables took part in tuning, on other seeds.

| Data | aceec95 | Now | Thousand coordinates | Rounds |
|---|---|---|---|---|
| wide-1000 | .9212, .9197 | .9343, .9328 | 3,173 to 747 | 19 to 41 |
| Month | .9303, .9281 | .9302, .9278 | 2,975 to 880 | 25 to 36 |
| weak-100 | .8643, .8616 | .8683, .8674 | 2,352 to 839 | 21 to 31 |
| parities-100 | .8080, .8068 | .8176, .8169 | 1,806 to 303 | 21 to 28 |
| wide-20 | .7162, .7150 | .7439, .7432 | 3,762 to 261 | 22 to 23 |

A new pattern's column was selected in all 30 cold and warm starts in which it has an effect of its own. A column
that matters only as a product with another was not learned, but neither does the full model learn it (one seed).
