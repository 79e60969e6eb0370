# Stale scores and late updates

Figures are mean final AUCs from the in-process runner, over two to four tuning seeds; a difference
below 0.001 is noise. *Slow* means that 10% of members take 1-5 s, among them the largest, third and
fifth largest fraud holders. *Late* means that 30% of members are 2-6 rounds late.

## Stale scores

The pool's mean age is several versions, and one step changes the scores visibly. The corrections
use only unlabelled probe rows and screened scores, so a member cannot steer them by itself.
docs/quality.md gives the tables' error with each one. In AUC (mixed-300 / regional-300):

| | AUC |
|---|---|
| All three corrections, segment weight 0.5 | .9350 / .9717 |
| No class rescaling | .9346 / .9711 (0.003 lower at round 60) |
| Segment weight 0.1 | .9364 / .9715 |

Old scores therefore add almost nothing when everybody reports; they stand in for absent members.
Quantile-mapping old entries onto the newest version's was not built: it would replace the slow
members' distribution by the fast members', which is the information that the old entries hold.

## Late gradients

**Problem.** Dropping the slow members costs 0.006 on mixed-300 and 0.04 on regional-300. Counting
them needs either long rounds or old gradients, and the weights change completely in about ten steps.

**Wrong guess: an old gradient is mostly obsolete, so subtract that part.** Commit c56b128 keeps
each version's fresh mean, takes a late gradient's residual from it, and releases that over the
following rounds. `experiments/staleness/ordered_momentum.py` adds two more ideas. At age 12:

| Option | mixed-300, slow | regional-300, slow | mixed-300, late | regional-300, late |
|---|---|---|---|---|
| *Series 1, no delay* | .9355 | .9719 | | |
| Weighted mean, weight `1 + missed` | .9309 | .9704 | .9325 | .9695 |
| The same with half the weight | .9319 | .9708 | .9328 | .9699 |
| Residual, at once | .9317 | .9680 | .9330 | .9661 |
| Residual, spread over rounds | .9307 | .9563 | .9319 | .9666 |
| Half the residual, at once | .9328 | .9705 | .9322 | .9694 |
| *Series 2, with larger late batches; no delay* | .9344 | .9716 | | |
| Weighted mean | .9321 | .9703 | .9330 | .9704 |
| Half the residual, at once | .9322 | .9704 | .9325 | .9697 |
| *Series 3, rate 0.15, 120 rounds; no delay* | .9354 | .9721 | | |
| Weighted mean | .9305 | .9706 | .9327 | .9683 |
| Late gradients taken at the averaged weights | .9301 | .9696 | .9324 | .9680 |
| Residual bypasses the momentum, best of 5 | .9180 | .9574 | .9252 | .9558 |
| Momentum 0.75 in place of 0.86 | .9272 | .9693 | .9304 | .9671 |

No variant beat the plain weighted mean, which needs no state and which a checker can recompute.
Giving a late update more immediate effect was always worse, so its variance hurts more than its
delay. Some residual runs on regional-300 collapsed; they predate the fix for score drift
(journal/decisions/optimizer.md), and the cause was not isolated.

The weight `1 + missed` was later replaced by [its root](#the-weight-of-a-late-update).
The weighted mean is normalized per round, so a slow member that holds much of a class gets less
than its full share. Restoring the full share, as the residual variants do, was not better.

## Pacing

Rounds last `delay / (age + 1)`, so with 5 s delays and 160 rounds the age sets the job's time.

| Age | Seconds | mixed-300 | regional-300 | flights | mixed-12 |
|---|---|---|---|---|---|
| No delay | | .9363 | .9729 | .8998 | .9283 |
| 3 | 200 | .9348 | .9727 | .8989 | .9200 |
| 5 | 133 | .9340 | .9727 | .8983 | .9159 |
| 12 | 62 | .9322 | .9711 | .8958 | .9112 |
| 3, then 24 from round 40 | 74 | .9320 | .9702 | .8942 | .9074 |
| 24, then 4 from round 70, then 24 from round 115 | 68 | .9326 | .9677 | .8953 | .9079 |
| 24, then 4 from round 120 | 64 | .9348 | .9716 | .8956 | .9211 |
| **24, then 2 from round 136 (kept)** | 67 | .9349 | .9716 | .8952 | .9204 |
| 24, then 2 from round 112 | 102 | .9359 | .9720 | .8958 | .9209 |

No constant age is both within 0.002 and near 60 s. But the model forgets early staleness, so the
waiting belongs at the end. An age of 48 in the first phase was as good as 24 and saves 13 s; it was
not made the default because screening was not tested at that age.

With 12 members, the three slow ones hold much of the fraud, and no setting was within 0.002. The
runner ignores the quorum, which on a cluster makes each round wait for half of each class's weight.

The 0.0015 above did not hold up: with the final constants and screening, the report seeds give
0.002-0.005 at that time, so the goal of 0.002 was missed. Halving the speed with ages 8 and 1
recovers only about 0.001 of that.

## The weight of a late update

The tables of options come from `experiments/staleness/prototype.py`, which merges members of equal
lateness and has no screening. They are means of seeds 0-2. Each cell is *slow / late*.

### What causes the loss

| Late members report | mixed-300 | regional-300 | flights |
|---|---|---|---|
| In every round, without delay | .9366 | .9730 | .9017 |
| Rarely and stale, with weight `1 + missed` | .9341 / .9328 | .9714 / .9705 | .8968 / .8961 |
| As rarely and with that weight, but fresh | .9354 / .9355 | .9712 / .9717 | .8971 / .8973 |
| In every round, but stale | .9205 / .9345 | .9636 / .9690 | .8971 / .8978 |
| Never | .9323 / .9299 | .9367 / .9349 | .8981 / .8970 |

Removing the delay recovers only 0.0011 of the mean loss of 0.0035. The rest is variance: a member
with 11% of the fraud that missed 20 rounds is 75% of its round's fraud gradient. On flights that is
worse than dropping the member. Lost share matters only on regional, where some weight is essential.
Stale gradients at their full share are worst of all at age 24. That is what a cache of each
member's last gradient (MIFA) would apply, so no such cache was built.

**Wrong guess: a late update must keep its member's full share, to avoid bias.** Half the weight had
already been better in series 1, and was dismissed as noise.

### Options

From here on the prototype uses 32,000 legitimate rows per round. *Root* is the weight
`sqrt(1 + missed)`. Schedule and penalty changes applied to the whole job; none gained enough beside
the root to justify deriving it from the measured staleness.

| Option | mixed-300 | regional-300 | flights | Mean |
|---|---|---|---|---|
| No delay | .9369 | .9732 | .9001 | .9368 |
| Weight `1 + missed` | .9344 / .9328 | .9703 / .9695 | .8953 / .8960 | .9330 |
| 0.6 times the rate | .9334 / .9328 | .9705 / .9707 | .8976 / .8979 | .9338 |
| Rate decay over 60% of the rounds | .9346 / .9338 | .9706 / .9704 | .8977 / .8973 | .9341 |
| Momentum 0.93, second moment 0.95 | .9344 / .9330 | .9712 / .9695 | .8964 / .8952 | .9333 |
| 0.7 times the L1 penalty | .9353 / .9327 | .9709 / .9693 | .8984 / .8981 | .9341 |
| Residual reused in every round, decay 0.9 (as in FedVARP) | .9348 / .9338 | .9631 / .9677 | .8972 / .8957 | .9321 |
| The same, with matched slopes and 0.6 times the rate | .9342 / .9338 | .9695 / .9692 | .8995 / .8984 | .9341 |
| Half the residual, spread over rounds | .9348 / .9346 | .9706 / .9706 | .8984 / .8983 | .9345 |
| Weight 1 | .9366 / .9340 | .9724 / .9703 | .9000 / .8995 | .9354 |
| Fourth root | .9353 / .9346 | .9723 / .9707 | .8992 / .8980 | .9350 |
| Fourth root, then power 0.75 in the last 15% | .9356 / .9352 | .9726 / .9711 | .8990 / .8978 | .9352 |
| **Root (kept)** | .9349 / .9342 | .9719 / .9710 | .8995 / .8994 | .9352 |
| Root, 0.75 times the rate | .9354 / .9341 | .9722 / .9709 | .9004 / .8988 | .9353 |
| Root, decay over 50% | .9350 / .9341 | .9721 / .9711 | .9001 / .9002 | .9355 |
| Root, iterate average 0.92 | .9350 / .9346 | .9719 / .9713 | .8994 / .8995 | .9353 |
| Root, 1.25 times the L1 penalty | .9331 / .9341 | .9710 / .9706 | .8967 / .8949 | .9334 |
| Root, late members at the averaged weights | .9344 / .9337 | .9713 / .9700 | .8988 / .8975 | .9343 |
| Root, late members extrapolate two steps | .9345 / .9287 | .9710 / .9661 | .8981 / .8957 | .9323 |
| Root of the residual, spread over rounds | .9354 / .9351 | .9720 / .9711 | .8988 / .8989 | .9352 |

| Option | mixed-1000 | regional-1000 | mixed-12 | Mean |
|---|---|---|---|---|
| No delay | .9324 | .9664 | .9285 | .9424 |
| Weight `1 + missed` | .9301 / .9295 | .9618 / .9618 | .9225 / .9208 | .9378 |
| Weight 1 | .9319 / .9312 | .9636 / .9616 | .9192 / .9192 | .9378 |
| **Root (kept)** | .9315 / .9316 | .9636 / .9631 | .9224 / .9217 | .9390 |
| Root, decay over 50% | .9307 / .9310 | .9635 / .9631 | .9215 / .9212 | .9385 |
| The same, 1.3 times the rate | .9301 / .9302 | .9633 / .9636 | .9204 / .9214 | .9382 |
| Root, 0.8 times the L1 penalty | .9318 / .9310 | .9632 / .9627 | .9210 / .9198 | .9382 |
| Root, momentum 0.92, second moment 0.93 | .9316 / .9317 | .9626 / .9633 | .9205 / .9209 | .9384 |
| Root of the residual, spread over rounds | .9323 / .9321 | .9637 / .9630 | .9237 / .9247 | .9399 |
| Root, 240 rounds (1.5 times the time) | .9326 / .9327 | .9661 / .9654 | .9227 / .9223 | .9403 |

| Option | regional-1000 | regional-300 |
|---|---|---|
| **Root (kept)** | .9636 / .9631 | .9719 / .9710 |
| Weight `min(1 + missed, 2.5)` | .9641 / .9633 | .9723 / .9708 |
| Root, then `1 + missed` in the last 15% | .9637 / .9633 | .9720 / .9712 |
| The same in the last 26%, with ages 64 and 3 | .9623 / .9624 | .9720 / .9707 |
| Root, age 48, then 2 in the last 20% | .9632 / .9631 | .9716 / .9710 |
| Root, 1.5 times the rate in the last 15% | .9637 / .9629 | .9720 / .9708 |
| Root, momentum 0.8 | .9631 / .9637 | .9716 / .9714 |
| Root, second moment 0.97 | .9641 / .9635 | .9721 / .9705 |
| Power 0.7 of the residual, 0.8 times the rate | .9622 / .9640 | .9712 / .9706 |

Weight 1 is as good as the root unless the late members hold much of the data. The residual adds
about 0.0005 over the six data sets, mostly with 12 members, but needs an aggregate per base version
in every partial sum and in the replicated state. The root needs no state.

**More rounds in the same time** help with slow members. 240 rounds with ages 37 and 3 (in the last
13%) take as many of the slowest member's delays, and give .9654 (regional-1000), .9326
(mixed-1000), .9727 (regional-300) and .9011 (flights). Ages 40 and 2 (last 10%) give .9647, .9330,
.9725 and .8997. Without delay, 240 rounds give .9671 and .9336 at 1,000 members. It is not automatic:
`rounds` also sets the rows that members keep and the bound on hostile members' delay, and the early
rounds would have to last 0.13 s, where a wide-area round of 1,000 members takes 0.19 s.

### Confirmation

The in-process runner with screening, as mean (worst) of seeds 10-13; mixed-12 has seeds 10-21 and
regional-12 has 14-21. Each cell is weight `1 + missed`, then the root.

| Data | No delay | Slow | Late |
|---|---|---|---|
| mixed-300 | .9369 | .9344 (.9335), .9350 (.9329) | .9335 (.9330), .9355 (.9346) |
| mixed-1000 | .9333 | .9299 (.9295), .9324 (.9306) | .9297 (.9280), .9322 (.9301) |
| regional-300 | .9730 | .9713 (.9707), .9717 (.9714) | .9713 (.9705), .9716 (.9712) |
| regional-1000 | .9672 | .9638 (.9634), .9643 (.9635) | .9628 (.9607), .9637 (.9625) |
| flights | .9004 | .8962 (.8931), .8999 (.8987) | .8939 (.8928), .8976 (.8964) |
| mixed-12 | .9288 | .9203 (.9172), .9198 (.9161) | .9182 (.9027), .9231 (.9094) |
| regional-12 | .9635 | .9600 (.9572), .9598 (.9572) | .9599 (.9540), .9589 (.9453) |

Of the first ten cases, seven are within 0.002, where two were. regional-1000 (0.0029 and 0.0035) and
late flights (0.0028) still miss the goal, and so do 12 members.

- Recall at 0.1% false positives fell from .466 to .442 on late regional-1000. In the other nine
  cases it rose, or fell by at most .002.
- In regional-12's worst run, screening clipped or excluded honest late members, mostly for
  `gradient_norm`. That seed gives .9613 without screening, and gave .9606 with the former weight.
  A lower weight may make such a member's gradient grow until it is screened; this was not isolated.
- Three attacks that send late updates (mixed-300, two seeds each) end at .9342 (worst .9320), against
  .9345 (.9326) before and .9373 without hostile members.
- `fedauc simulate --audit` on mixed-300, with a random 10% of members delayed by 1-5 s, ended at
  .9379 with no violation. It took 80 s on 9 shared cores; pacing did not change.
