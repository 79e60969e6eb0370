# The network stage of a large job

## Problem

card_window's network stage took 38 rounds of 2.1 s, and 3.3 MiB of log per round ([timing](window-timing.md)). The goal was 35 s at the same quality.
Counted values (`client/jobs/counted_values.py`) removed its lookup weights at the same time. Without them, the network had 76,000 weights, and reached a test AUC of .9318 in 35 to 47 rounds.

All runs below are in process, on tuning seeds, with the network alone and without lookup weights unless they say otherwise. Seeds differ by about .0007 on card_window,
and by up to .003 on `cards` and `rules`, where a job finds some patterns by chance.

## Where the rounds went

- With 543 terms, the table counted as [wide](working-set.md). So it took no initial steps, and needed seven rounds to admit its terms. It then kept all of them.
- The descent gained .001 in rounds 7 to 12. It then diverged, lost terms, had steps rejected and recovered, until round 27.
- Refinement, with ten times the damping, gained faster than the descent had.

**Wrong guess: the step needs a more accurate solution.** Four times the curvature rows gained .0004 after 20 rounds, for three times the step's CPU time.
Fewer iterations gained more. Probably the later ones fit the sampling error of 4,096 rows in 45,000 dimensions.

## Each change alone

Four two-level designs of 16 runs on card_window, with its members merged into 14. Cells are the change of the final AUC after 12 to 18 rounds, in units of .0001.
The standard error is about 3. Later designs started from the earlier ones' best levels.

| Change | Effect |
|---|---|
| 6 iterations for 12; 3 for 6; 5 for 8 (**7** adopted) | +16; -6; +3 |
| Kronecker damping 0.1 for 0.35; 0.03 for 0.1 (**0.2** adopted) | +9; -4 |
| L1 saturation 0.6 for 0.2; then **2, with a smoothing of 0.04** | +6; +4 |
| Input L1 penalty times 0.3; 0.55; 2.4 | -17; -3; -17 |
| No L1 penalty on the hidden units; a third of the final damping | +3; +3 |
| Least refinement gain 3 or 4 for 10; momentum 0.8 or 0.85 for 0.6 | -7; -3 to -9 |
| 64 units for 16; 96 for 48 (**64** adopted) | +14; +2 |
| Heads of 20 for 8; four heads of 10 | +2 to +9; -4 |
| 192,000 legitimate rows for 100,000; 200,000 fraud rows for 80,000 | +7; +2 |
| Six initial steps for three, which would delay the first round by about 2 s | +5 |
| 2,048 curvature rows for 4,096 | -5 |
| Full Kronecker factors, more or fresher hard negatives, more or less input noise, other initial scales | At most +2 |

A working set of the 224 terms with the highest z-scores had 40% fewer coordinates, and lost .0023. Removing all but the 256 terms with the largest effect from a trained
network with lookup weights lost only .0003. So pruning by effect in the last rounds might save a fifth of the stage's bytes. It was not built.

## A preset that suited one table

The first preset (78e2b2f2 and 1b97216a) took every best level, had 40 units, and refined directly after its initial steps. It was checked only on card_window and instant_scams
before it was adopted. **It lost on all four other large tables.** Their descent is stable, and its momentum finds patterns that damped steps miss.

The adopted preset keeps the descent, but lets its plateau end it from round 10. Refinement then has at least eight rounds.

| AUC; recall at 0.1%; rounds | Before | No descent, 40 units | Adopted |
|---|---|---|---|
| card_window | .9318; 35-47 rounds | .9323; .301; 19 | .9331; .297; 24 |
| card_window with lookup weights (merged members, except before) | .9412; .360; 36 | .9389; .355; 18 | .9403; .360; 28 |
| instant_scams | .9141; .166; 27 | .9208; .182; 18 | .9197; .179; 31 |
| cards-120k | .8864; .205; 26 | .8832; .214; 18 | .8875; .221; 26 |
| cards-1200k, two seeds | .8921; .232; 32 and .8892; .220; 32 | .8849; .220; 19 | **.8874; .215; 27 and .8867; .224; 24** |
| rules-300k | .8353; .096; 40 | .8243; .084; 18 | Not run. With 64 units and 8 iterations: .8368; .098; 41 |
| rules-1200k | .8425; .113; 39 | .8303; .091; 25 | **.8380; .104; 37** |

The network alone is still worse on the two tables with 1,200,000 fraud rows. With 96 units, rules-1200k had .8409, and cards-1200k .8852. With the earlier L1 penalty, cards-1200k had .8893.

Whole default jobs, with boosting, on one further seed:

| Network alone, then the whole job | Before | Adopted |
|---|---|---|
| instant_scams | .9213, then .9393; .301 | .9182, then .9389; .295 |
| rules-1200k | .8426, then .9041; .141 | .8393, then .9029; .145 |
| cards-1200k | .8913, then .9139; .226 | .8852, then **.8964**; .219 |

**On cards-1200k, the boosting stage diverged after four of five networks with these or similar constants, and after none of three earlier ones.** Its validation AUC fell from .912 to .871
within eight rounds. [The cause](absent-members-in-rules.md#a-test-in-every-round) was found later, and is not in these constants. Since 6bac81a5, a stage ends with its best rules. Three seeds then gave .9077, .9113 and .9115, against .9133 to .9139 with the earlier constants.
So whole jobs gain only on card_window, the one table here with over 384 terms. The constants, and the limit of 64 units, therefore apply only to models of 385 to 768 terms.
The other tables of this entry have their "Before" figures.

Two warm starts from card_window's network, with either set of constants, both gave .9330. With `reference_fraction = 0`, instant_scams rose from .8623 to .8906,
and cards-1200k fell from .8894 to .8872. No hostile member was measured here.

## A day's table

On mixed-1000, round 1 took no step: its batches were sized from the ceilings, so the fraud sum had under 32,000 rows and no noise, and stayed closed. The first
batches now reach that count if members hold half of their ceilings.

A design of 32 runs found little else. Of twelve changes, only twice the L1 smoothing gained at round 8 (+.0012, about one round), and an [earlier design](initial-steps.md) had measured a loss for it.
The large job's 6 iterations lost .0007, its saturation .0008, and an early tail loss .0015. So smaller jobs keep their constants.

## Log bytes

| KB per version of card_window | Before | After |
|---|---|---|
| Weights, aggregate, state and broadcast | 2,360 | 1,230 |
| Pool entries: 312,000 sorted scores, now as compressed differences | 630 | 100 |

The aggregate is 466 KB of float32, of which about 8 bits per value exceed the opening's noise. Rounding it would weaken the history checker's comparison, so it stays.

## Roofline and result

    echo 'boosting_rounds = 30' > job.toml
    OPENBLAS_NUM_THREADS=1 python -m benchmarks.speed.window_target DATA --lightgbm .9472 .423 \
        --scenario benchmarks/three_sites.toml --job job.toml --seeds SEED --stride 1000

Commit e99ab567 ran on an idle machine of 32 AMD EPYC cores, alternately as it is and with the earlier constants and 96 units. Both have no lookup weights, and overlap
rounds with their commits. Cells are for seeds 3101 / 3102 / 3103. The first column is from [the earlier measurement](window-timing.md).

| card_window on three sites | 31e52c50 | Earlier constants | Adopted |
|---|---|---|---|
| The stage ends after, s | 82-96 | 60.7 / 53.4 / 61.8 | **37.0 / 38.4 / 35.7** |
| Of which the first commit, s | 10-15 | 10.8 / 7.9 / 8.7 | 9.4 / 10.8 / 9.9 |
| Rounds | 33-41 | 40 / 37 / 42 | 26 / 26 / 24 |
| Test AUC after 30 boosting rounds | | .9457 / .9439 / .9456 | .9457 / .9449 / .9456 |
| Its recall at 0.1% | | .403 / .388 / .402 | .407 / .399 / .406 |
| Replica's disk after them, MiB | | 108 / 107 / 111 | 87 / 88 / 84 |

| Median round, ms | 31e52c50 | Earlier constants | Adopted |
|---|---|---|---|
| Weights | 125,000 | 76,000 | 58,000 |
| Bound: 571 class gradients on two links of 1 Gbit/s | 1,070 | 690 | 530 |
| Bound: trips for collection, screening and opening | 200 | 200 | 200 |
| Bound: the commit, unless the next round overlaps it | 60 | 0 | 0 |
| Bound: products of the step and the validation, on three cores of 60 GFLOP/s | Not computed | 190 | 120 |
| **Sum of the bounds** | 1,330 | 1,080 | 850 |
| **Measured round** | 2,062-2,130 | 1,290-1,311 | 1,059-1,092 |
| Its step | 339-357 | 252-255 | 110-119 |
| Its validation and snapshot | Beside the evaluation | 134-146 | 123-142 |
| CPU time of all members | 6,900-7,300 | 4,800-5,200 | 4,500-4,800 |

The links are half of a round, so only fewer coordinates can shorten it much. The members' products need about 1,600 ms of CPU time, a third of what they use.
Their code was not changed here. Including the start, the stage misses 35 s by 1 to 3 s.
