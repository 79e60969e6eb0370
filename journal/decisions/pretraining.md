# Pretraining on the reference rows (not adopted)

## Problem

Over a network, the time to target is the count of rounds times a round trip, and a cold start needs 8-19 rounds.
The coordinator has labelled reference rows, on which it could train while members read their files.

## Decision

A prototype halved the rounds, but ended lower on nine of twelve tables, by up to 0.0035. It was weaker against attacks,
and needed 3,300 reference fraud rows. Daily jobs start warm, and gain nothing from it. Its more accurate step was
tried again alone ([waiting-schedule.md](waiting-schedule.md)). The code is `experiments/learning/pretraining.patch`,
for commit aceec95. Every figure below is from that prototype.

## Design

1. **Pretraining** (`training/pretraining.py`): 400 Kronecker-preconditioned minibatch steps on the step rows,
   on one core, while members read their files. It needs three details:
   - 14% of a row's whitened continuous inputs come from another row of its class.
   - Hidden units keep a minimum norm. Otherwise the penalty removes units, whose gradient is then 0 for good.
   - The hidden layer is initialized in whitened coordinates.
2. **A better step:** 8,192 curvature rows from 32,768 candidates, and 7 + 7 conjugate-gradient iterations with
   the L1 penalty reweighted between them. There is no ramp.
3. **The existing plateau rule** without warm-up, with a gain of 0.002 and at least three waiting rounds.

It applies to a cold start of the default network with a pair objective and at most 50,000 parameters. The step
rows must hold 600 fraud rows, and 1/16 of a round's fraud rows by the ceilings. **So a consortium with 40,000
fraud rows gains nothing below about 3,300 reference fraud rows.** Other jobs, and `pretraining = false`, run as
before. Members and screening are unchanged. The trainer's state format rises to 4.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.quality.round_counts DATA_DIR [--cases defaults slow]

## Results

In-process runner with screening, rounding and noise; frozen settings; seeds from 401. Cells are aceec95 → new,
with median counts and mean AUC. Six seeds for the first five rows, otherwise three.

| Data | Rounds to target | Rounds | Final AUC | New, 20 rounds |
|---|---|---|---|---|
| mixed-1000 | 13.5 → 8 (6-11) | 29.5 → 12 | .9361 → **.9332** | .9346 |
| regional-1000 | 19 → 8 (8-10) | 32.5 → 15 | .9690 → .9685 | .9691 |
| regional-300 | 14 → 6 (5-7) | 24.5 → 11 | .9730 → .9721 | .9729 |
| flights (1,040 reference fraud rows) | 8 → 4 (3-4) | 24 → 14 | .9041 → .9038 | .9036 |
| mixed-12 | 9 → 1 | 27.5 → 10 | .9333 → .9354 | |
| ledger-40 | | 23 → 9 | .8980 → .9079 | |
| network-100 | | 28 → 12 | .9376 → **.9341** | .9358 |
| cards-150, not tuned on | | 19 → 10 | .8678 → .8700 | |
| linear-6, not tuned on | | 22 → 11 | .7821 → .7815 | .7819 |
| trees-40, not tuned on | | 25 → 13 | .8411 → .8395 | .8386 |
| clusters-400, not tuned on | | 25 → 12 | .8109 → .8090 | .8081 |
| additive-500, not tuned on | | 22 → 12 | .8708 → .8687 | .8692 |

| Slow members | Rounds to target | Waiting rounds | Final AUC |
|---|---|---|---|
| mixed-1000 | 17 → 10; one seed missed | 8 → 3 | .9350 → .9327 |
| regional-1000 | 28 → 12 | 8 → 5 | .9680 → .9683 |
| regional-300 | 22 → 10 | 8 → 3 | .9728 → .9718 |
| regional-300, `slow-rare` | 21 → 9 | 9 → 4 | .9730 → .9719 |
| flights | 14 → 5 | 8 → 6 | .9026 → .9038 |
| mixed-12 | 21 → 2 | 15 → 8 | .9314 → .9345 |

| Reference | Data | Final AUC | New, 20 rounds |
|---|---|---|---|
| None; `uncovered`; 250 fraud rows | flights, one seed | Identical curves: no pretraining | |
| 250; 1,000 fraud rows | regional-300, one seed | Identical curves: no pretraining | |
| 1,000 fraud rows | clusters-400; additive-500; ledger-40 | .7947 → .8028; .8626 → .8669; .8922 → .9072 | |
| Lacks the rare patterns | regional-300 | .9723 → .9704 | .9718 |
| The same, and their holders are slow | regional-300 | .9705 → **.9664** | .9701 |
| The previous half-year | flights | .8942 → **.8878** | |
| Lower half of one column; both designs are unstable | mixed-12; clusters-400 | .9147 → .9199; .7859 → .7841 | |

| Attack, with inflated counts and a split per seed | Final AUC | New, 20 rounds |
|---|---|---|
| regional-300: none | .9738 → .9717 | .9730 |
| Large set absent | .9710 → .9703 | |
| Small set, `shared_noise@0.12` | .9712 → .9682 | .9700 |
| Large set, `shared_noise@0.12` | .9659 → .9651 | .9656 |
| Large set, `input_injection@1` | .9634 → .9668 | .9661 |
| Large set, `targeted_false_fraud` | .9698 → .9694 | .9699 |
| flights: none | .9082 → .9063 | |
| Large set, `label_flip@0.5+padding@0.2` | .8942 → **.8887** | |
| Small set, `recall_suppression+padding@0.2` | .9051 → **.9005** | |

Against each design's honest run, attacks cost at most 0.001 more on regional-300, but 0.003-0.004 more on
flights. No fix was found: a shorter screening warm-up gained nothing on regional-300.

## Cost

| CPU-ms on a shared machine | Pretraining | Preparation per round | Step per round |
|---|---|---|---|
| mixed-1000 | 1,240 | 92 → 134 | 69 → 167 |
| regional-1000 | 1,740 | 115 → 144 | 85 → 178 |

The next table is **modelled**. Each new round takes 0.09 s longer. Round 1 starts at 1.85 s, or at 3 s over a
wide area, and not before 0.85 s plus pretraining.

| Seconds to target; whole job | mixed-1000 | regional-1000 |
|---|---|---|
| One machine, 0.25 s a round | 5.2; 9.2 → 4.8; 6.2 | 6.6; 10.0 → 5.3; 7.7 |
| Wide area, 0.6 s | 11.1; 20.7 → 8.5; 11.3 | 14.4; 22.5 → 8.5; 13.3 |
| Wide area, 1.6 s | 24.6; 50.2 → 16.5; 23.3 | 33.4; 55.0 → 16.5; 28.4 |
| Slow members, 0.3 s and 5 s | 6.9; 48.4 → **10.7**; 20.9 | 20.2; 49.6 → 12.8; 31.9 |

With slow members, mixed-1000 reaches its target later, because that now takes a waiting round.

## Each part's gain

| Cumulative; AUC at round 12 | mixed-1000 | regional-1000 |
|---|---|---|
| aceec95 | .9310 | .9612 |
| Pretraining | .9315 | .9673 |
| More curvature rows | .9329 | .9676 |
| Reweighted L1 penalty | .9334 | .9681 |

The stopping rule alone, replayed on aceec95's curves, ends mixed-1000 at round 18 with .9340 and regional-1000
at round 22 with .9678.

The remaining figures are from tuning, on one to six seeds, mostly with pooled gradients and no screening.
Without the exchange of inputs, regional-1000 needed four more rounds. Without the minimum norm, flights lost
0.002. Without the whitened initialization, ledger-40 lost 0.010. More curvature rows alone saved about one round.

## What failed

| Variant | Result |
|---|---|
| Pretraining by 6 to 50 Gauss-Newton steps | Starts 0.006-0.03 lower, and misses both 1,000-member targets in 6-8 rounds |
| 800 pretraining steps; three times the legitimate rows | A better start, but at most 0.001 from round 5 on |
| Pretraining on 250 fraud rows (regional-300) | 0.011 below the target at round 22; a cold start needs 20 rounds |
| The same on 1,000 | 16 rounds for 17, with one seed missing; at round 20, 0.0016 below a cold start's end |
| Four inner steps on the corrected reference objective (DANE) | 0.007-0.011 lower at round 6 |
| Inner steps on soft labels, or distillation | No gain, or divergence |
| A nonlinear correction of the step; augmented curvature rows | No gain |
| Curvature from the members' own rows, as an upper bound | Equal to that of 20,000 reference rows |
| Four times the members' legitimate rows, as a bound on importance sampling | +0.0005 to +0.001; not built |
| 0.7 times the L1 penalty | Up to +0.001 on the large presets, -0.003 on mixed-12 |
| Reinitializing unused units; a search over 32 constants | Within noise |
| Pretraining 500 columns (wide-20) | 18 CPU-seconds, more than it saves |

A persistent correction for slow members (all members' sum minus the prompt members') helped only where they hold
much of the data, and was not adopted. P is a prompt round and W a waiting round; two seeds.

| AUC above the target, in units of 0.0001 | mixed-12 | flights | regional-300 |
|---|---|---|---|
| 10 P, 2 W | 22 | 13 | 15 |
| 9 P, 3 W | 59 | 25 | 17 |
| 6 P, then W P P twice, with the correction | 48 | 28 | -2 |
| The same with a proximal term of 0.3 G | 78 | 28 | 5 |

## Limits

- On mixed-1000, pretrained models depend less on the columns of the parity and opposite-pair patterns. The
  likely cause is that pretraining removes weights that a cold start needs to find those patterns. None of
  29 variants recovered more than 0.0005.
- Screening assumes that the step rows are not overfitted, but their pair error after pretraining is 1.4 to 4.3
  times below the validation rows'. Screening now costs regional-1000 0.001 and about one round. Taking the
  masses and tail limits from the validation rows might recover part of that.
- Not tested: wall time with 1,000 members, a failover during pretraining, wrong reference labels, the full attack grid
  and row recovery. The first broadcast is a model of the reference rows alone; what it reveals about them is unknown.
