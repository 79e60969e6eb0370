# Large jobs learn merchants from counts

## Problem

`card_window` missed its target of .9452; .413. Lookup weights were 62% of a network round's upload, which limited its 300,000 merchants to 32,768 buckets.

## Options

Cells are the test AUC and the recall at 0.1% false positives, in process. **Each is one run on the test rows, so these tables and seeds 11 to 14 are tuning data.**
They predate the changes in [large-jobs.md](large-jobs.md).

| `card_window`, seed 11 | Network | 30 boosting rounds | 70 rounds |
|---|---|---|---|
| Lookup weights, 32,768 buckets | .9421; .372 | .9452; .394 | .9458; .398 and .401 (seeds 12 and 13) |
| No lookup weights, the same buckets | .9315; .286 | .9432; .376 | .9451; .396 |
| Lookup weights, and counts of 262,144 buckets | .9412; .364 | .9452; .402 | |
| **No lookup weights, 262,144 buckets** | .9318; .286 | .9456; .401 | .9473; .414. Seed 12: .9467; .421 |
| The same after 16 network rounds | .9289; .269 | .9434; .384 | .9453; .404 |

The screen lowered honest members in the second, third and last rows, which confounds them. Without the screen, round 20 had .9438; .386 with 131,072 merchant buckets,
.9443; .392 with 262,144, and .9447; .398 with a million. A million do not fit in an update. Eight times the buckets for the other columns gained nothing.
So counted buckets follow Chao's estimate of each column's values.

**Small jobs keep their lookup weights,** because the noise hides their counts. Without the weights, `bank_pilot` fell from .9354; .244 to .9335; .204, and a day of `cards` with
5,000 fraud rows from .9073; .197 to .8975; .125. `instant_scams` had .9354 with the weights at round 80, .9360 without, and .9384 with more buckets. I first credited the buckets, but those two
networks already differed by .0025. The limit of 150,000 lies between these sizes; the crossover was not measured.

## Result

[docs/design/boosting.md](../../docs/benchmarks/results.md#model-quality) has whole jobs of b48a779d, which exceed pooled LightGBM on all five seeds. They include the new network constants, screens and queue of children,
whose shares were not separated. No three-site run has measured the time to the target since.

## Costs

A counting round uploads about 2.6 MB per member, and the columns' increment has 1.3 MB. A job that discards its rules knows no rare merchant. Finer buckets show more precisely whether
a known value had fraud, and the privacy fits were not repeated.

## Members that miss a counting round

At first, these rounds waited for nobody, and a slow or absent member lost its merchants. They now wait, and `training/boosting/counting.py` postpones them.
Cells are the report AUC of one run each, with three equal members whose only signal is their own merchants. The best possible is .875, and runs differ by about .004.

| One member is | Waiting rounds, and postponement | Also one closed round |
|---|---|---|
| Present | .856 | .856 |
| Slow | .863 | .863 |
| Absent from before the stage until its fourth round | .862 | .862 |
| Absent from the first counting round, for three rounds | .852 | .862 |
| Absent from the last counting round | .849 | .861 |

- **Rejected: counting again, or a sum of the late members alone.** Counts do not depend on the model. So two sums of one fold differ by exactly one member's values, with the noise of one row.
- **Rejected: closed rounds until the member returns.** Each costs a full upload, and gains nothing if it never returns. Ordinary rounds gain meanwhile.
- **The limit follows the absent share,** because so does the loss. A hostile member with 5% of the rows can postpone the counts by five rounds, and can cause no closed round.
  Members that never reported, or that screening excluded, postpone nothing.
- **Waiting alone lost quality with slow members.** The counts then showed no missing rows, so `card_bin` kept its columns, and the prompt rounds learned the slow banks' absence.
  See [the test in every round](absent-members-in-rules.md#a-test-in-every-round).

`test_member_that_misses_the_counting_rounds_keeps_its_merchants` passes unchanged, and moved from `tests/known_issues` to `tests/training/boosting/test_counting.py`.

## Warm starts that reuse counts

This was worked out on paper, and not built. If `n` opened counts have a row, each with a noise of `s` rows, their mean shows that row with an AUC of `Phi(sqrt(n / 2) / s)`.
With the `s = 2` of `card_window-900k`, that gives .64 for one job and .97 for 30, as measured. A row stays in the window for 30 days.

| Counts of a 30-day window | `n` | AUC of one row | The window's noise, in rows | The counts' age, in days |
|---|---|---|---|---|
| In every job, as today | 30 | .97 | 2 | 0 |
| Every 7 days | 4.3 | .77 | 2 | Up to 6 |
| Every 10 days | 3 | .73 | 2 | Up to 9 |
| Every 15 days | 2 | .69 | 2 | Up to 14 |
| The parent's counts, plus those of the new day | 1 | .64 | 11 | 0 |

- **Counting each day once gains nothing.** The window's 30 counts add their noise. Daily counts with a noise of 11 rows have the same error and the same AUC, and
  [that noise costs too much](../bugs/training/counts-reveal-single-rows.md#why-not-in-every-job). In general, the row's signal to noise times the window's error is at least the root of the number of refreshes.
- **So only older counts reveal less.** The limit of .75 in the expected failure needs an interval of at least 9 days. Counts without the newest 15 days cost .0007 AUC and .010 recall on that table,
  which is the whole tolerance of the recall's goal. A merchant that is compromised for less than the interval would often be missed, and a daily job exists to learn those.
- **It would bound nothing.** Each cold start and trial counts again, a changed vocabulary or a new member needs new counts, and the lookup weights of smaller jobs show the same values.

The conclusion is not to reuse counts. It exchanges one loss for another, and needs warm starts that inherit columns. Leaving customer columns out of the features remains the remedy.

## Larger steps, not adopted

Round 80, without the screen:

| | `card_window` | `instant_scams` | `rules-40k` |
|---|---|---|---|
| The defaults | .9475; .416 (with the screen) | .9372; .291 | .8586; .121 |
| 512 splits, four per probe | .9474; .423 | .9378; .289 | .8562; .116 |
| The same with leaf rates of .4 and .9 | .9476; .427 | .9368; .291 | .8537; .111 |

The last row reaches `card_window`'s recall about 20 rounds earlier, but harms small tables. So the steps [now follow the fraud count](growth-rates.md).
The final blend of .9 costs `card_window` .003 recall, and gains `instant_scams` .0004 AUC. Averaging the last versions, network weights of .55 and 1, a heavier tail, a smaller prior
and twice the sampled rows gained nothing. Requests of 8,000 coordinates lost .0003.
