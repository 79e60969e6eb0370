# Screening hostile members

> Superseded by [Screening against reference rows](reference-screen.md).

This entry describes the screens of commit 89c556e. [reference-screen.md](reference-screen.md) replaced them.

Goal: with 5% hostile members, a final AUC within 0.005 of the all-honest run, at a cost of at most
0.001 to an honest run. Its docs/design/threat-model.md has the final figures. This entry has the path there.

Unless stated otherwise, a figure is one seed (1 or 2) of `benchmarks/quality/attack_grid.py` with
`pairwise`, on data seed 0. It is the AUC loss against the run without the hostile members, in the
order mixed-300, mixed-1000, regional-300, regional-1000, flights. A *small* set holds under a tenth
of each class, and a *large* one 30% of the fraud. Two runs that differ only in rounding differ by
about 0.0015. The learning code changed between the steps, so compare only within a step.

## 1. The starting design failed against weak attacks

e50b64d had score separation, a whitened norm limit (clip at 2.5, exclude at 6) and the work audit.
It cost honest runs under 0.001 and caught attacks at their textbook strengths. Searching the
strength downwards broke it. These are losses against all honest, for the small set:

| Attack | Loss |
|---|---|
| absent | .001, .001, .013, .008, .003 |
| `label_flip` | .001, .002, .008, .007, .002 |
| `fixed_direction@1` | -.001, .001, .009, .016, .004 |
| `fixed_direction@0.1` | .011, .010, .015, .008, .011 |
| `ipm@1` | .003, .002, .022, .108, .081 |
| `ipm_offset@8` | .004, .014, .039, .040, .052 |

With the large set, `ipm@1` cost up to 0.50 and got 34% of the honest weight excluded. The
preconditioner takes full steps in directions that no honest row constrains, so a bias of a tenth
of one batch's noise is enough. The work audit removed only 10-50% of the hostile weight: honest
balances scatter by 0.1-0.5, and the signal ends once the weights reach their new equilibrium.

The first row shows that on `regional`, no screening can give 0.005 against all honest. The inputs
identify the member and predict the label, so an absent member's rows are ranked badly.

| Option, each alone | Result | Kept |
|---|---|---|
| Pull the mean score to 0 through the class scales. The guess was that `ipm` drives the scores to their limit. | `ipm@1` on flights: .078 to .073 (wrong guess); honest mixed lost .003 | No |
| Whitening damping 0.1 to 0.01 | `fixed_direction@0.1`: .010, .014 to .013, .012 on mixed; no gain | 0.03 |
| Optimizer damping 1e-4 to 0.3 | `fixed_direction@0.1`: .010, .014 to .006, .007; `ipm@1` on flights: .073 to .005 | Not part of screening |

## 2. The scaling audit

At equilibrium a hostile push balances the regularization, so it has a lasting inner product with
the weights. For an honest member that product follows from its scores. Honest errors were within
0.02; hostile ones were 0.9 to 10 at round 60, apart from 0.05 for `ipm_offset@4` on mixed-1000.
With this audit, the small set's `ipm@1` cost -.001, .001, -.003, .000, .000, and the large set's
.002, .005, .000, .004, .001. It is the layer that stops the standard gradient and score attacks.

- Scaling only a layer's own matrix left honest errors of 0.02-0.13, because biases grow. Scaling
  the later biases too makes the identity exact for ReLU networks: errors are under 0.01.
- Eight equal-tailed score blocks were too coarse for `partial-auc`, whose coefficients grow
  exponentially: 3% of the honest weight was clipped. The top blocks are now narrower.
- Its coefficients come from probe rows. A regression across members could be tilted by them.
- The exact check of a late update needs that version's weights on the workers, 15 KB per version.
  A tolerance that grows with the age is used instead. The square root of the age still excluded
  an honest member that was 24 versions late, so the exponent is 0.75.
- The work audit first scaled a late update's work by the root of its age. On regional-12 with late
  members it excluded 3.6% of the honest weight and cost .005-.009. It now skips late updates.

## 3. Collusion

A member that knows the scaling audit projects its perturbation off three vectors. What remains is
that colluders point the same way. A full matrix of mean cosines would be 2 MB of state, so six
eigenvectors are tracked. The layer alone, against projected attacks:

| Attack | Without | With (limit 1.0) |
|---|---|---|
| Projected `ipm_offset@2`, large | .014, .097, .215, .153, .234 | .017, .034, .008, .024, .003 |
| Projected `fixed_direction@0.3`, large | .027, .029, .009, .016, .014 | .027, .029, .009, .016, .002 |

A limit of 0.15 brought the second row to .001, .004, -.006, .000, -.001. Four kinds of honest
correlation had to be removed first:

- Investigation units with well-fitted rows all have the residual `-centre` (cosine 0.97). The class
  means are projected out.
- The honest reaction to an attack is correlated too: up to 73% of the honest weight was clipped
  on flights. Directions shared by over 6% of the members are discounted.
- Negative cosines with a coalition counted as redundancy (56% clipped under `alie`). They do not now.
- With hidden layers of 288, which get only diagonal whitening, the layer clipped 10% of an honest
  run: .9364 against .9384 unscreened. It is off for such models: .9391.

## 4. Attacks on one row

journal/decisions/adapted-attacks.md describes members that spend their whole norm on one input.

| Option | `input_injection@2`, small | Honest cost | Kept |
|---|---|---|---|
| None | .020, .021, .016, .016, .026 | | |
| Limit the largest whitened row or column | .005, .004, .014, .010, .036 | Worst rare pattern .97 to .92 | No |
| The same for rows, smoothed, limit 2 | At most .013 | Up to .009; worst rare pattern .79 | No |
| Limit the largest work on a row, negative only | At most .001 (strength 4) | Clips up to 13% | No |
| The same in magnitude | At most .001 (strength 4) | Clips up to 5% at limit 3 | Limit 3.5 |

## 5. Screening can collapse an honest run

One all-honest `min-max` run on mixed-1000 ended at 0.850. The collusion layer lowered the weight
of members that share a pattern. The model then unlearned it, their residuals grew and aligned, and
they lost more weight. Excluding at a norm ratio of 6 had the same feedback (0.94 to 0.82 with six
members), so norms now only clip, up to a ratio of 100.

To measure the remedies, the limits were made far too tight on purpose (collusion 0.03, row work 1.7):

| Floor under both multipliers | Honest AUC, mixed-300 and -1000 | `reversed_mean`, large, at the real limits |
|---|---|---|
| None | .9189, .9095 | |
| Constant 0.25 | .9354, .9342 | .076, .045, .049, .019, .206 |
| 0.02 to 0.5, rising with the member's loss | .9338, .9310 | .030, .031, -.001, .013, .031 |

The last was chosen. Since 9cb0ae3, the floored multipliers are also multiplied by the norm's, which
journal/decisions/adapted-attacks.md measures alone. The floor's price is that a hostile member can buy weight with a high loss. A wrong
answer without any attacker is worse than a weaker defence against an adapted one.

## 6. Flipped labels against rare patterns

The guess was that the two are hard to separate. Fully flipped labels are not. Their separation is
about 0 or negative, and 99% of the honest weight is above 0.48 of the median (0.2 under `min-max`
on regional, until it is divided by the member's own spread). Rare patterns are learned within ten
rounds. Excluding below 0.25 kept two honest members of mixed-300 out for 130 of 150 versions, and
could keep out a pattern that is new at a warm start. So a separation near 0 now keeps a fifth of
the weight, and only a reversed one excludes.

- Honest side: a warm start in which the rare patterns are new raises their AUC from .80-.88 to
  .950-.980 with screening, and to .957-.981 without.
- Hostile side: `false_fraud@0.5` keeps half of its separation and passes. It is the worst standard
  attack for large sets on mixed (.011). A false pattern that can be learned passes as well.
- `mimic` was first written to keep a member's own legitimate rows when its target had none. That
  cost .034 on regional-300, but it is `class_withholding`, which is now measured by itself.
  Comparing declared counts with the ceilings would catch that attack, but not its variant with
  copied fraud rows, and it would silence honest branches under uniform ceilings. It was not built.

## 7. Cost

The budget at 1,000 members was 30 us per update on the workers and 1.5 ms on the leader. Both are
missed: about 80 us and 5 ms, on a fully loaded machine. Over half of the workers' time is the
whitening products (2 MFLOP per class, at 65 GFLOP/s). The leader's time is spread over some
hundred small array operations; putting the class axis first did not measurably change it. Storing
Cholesky roots and 16-bit values cut state and context from 447 KB to 190 KB.

## 8. Accumulated influence

`spread_injection` was the worst adapted attack for a small set, and its strength had not been
searched. It cost 0.072 on flights at strength 2, and 0.023 on mixed-300 at strength 1. Strength 0.5,
a norm ratio of about 1.1, still cost 0.028 and 0.009. In this section, a figure is the final AUC on
run seed 1 of data seed 0, hostile members declare their ceilings, and `+L` is `+late@1`. One
configuration's AUC varies by about 0.001 between runs, so single figures decide only large effects.

### The optimizer's damping was the wrong lead

| Option, each alone | Honest: flights, mixed-300 | `spread_injection@2+L` |
|---|---|---|
| None | .9008, .9372 | .8358, .9146 |
| Add 0.3 of the mean root second moment | .8961, .9349 | .8579, .9193 |
| Floor it at its mean | .8965, .9343 | .8602, .9239 |
| Floor it at 0.3 of its root mean square | .8965, .9370 | .8586, .9229 |
| Whitening damping 0.03 to 0.003 | .9026, .9371 | .8494, .9085 |
| The same, with Tyler's normalization of the moments | .8996, .9378 | .8552, .9089 |
| Norm limit 1.6, exponent 2 | .9008, .9362 | .8613, .9267; strength 1.3: .8594, .9152 |

Every floor costs honest flights 0.004 and leaves most of the loss. The likely reason is that the
weights move until the honest gradient balances the offset, and a preconditioner changes that point
only through the L1 penalty. A floor from the dispersion between members was therefore not built.
A tighter norm limit only moves the best strength.

### Which statistic separates

These are ratios to the peers' typical value: the honest 98th percentile by weight, then the hostile
median, in attacked runs.

| Statistic | Strength | flights | mixed-300 |
|---|---|---|---|
| Whitened norm | 1 | 1.96, 1.68 | 1.38, 1.46 |
| Largest row work | 1 | 1.79, 2.21 | 2.17, 3.25 |
| Nuclear norm of the first layer | 1 | 1.50, 2.50 | 1.21, 1.57 |
| Norm of the moving average, per class | 0.5 | 3.35, 1.99 | 2.01, 2.32 |
| Norm of the moving average, classes added | 0.5 | 1.77, 3.08 | 2.13, 2.76 |

Only the constant part of a residual moves the weights far, and only the sum of the classes enters
the step. An honest member's classes cancel on the inputs that identify it. Ratios of two statistics,
such as the first layer's norm over the second's, separate better still (1.04 against 1.97 on mixed),
but a member passes them by adding harmless noise, so they were not used.

The `influence` layer limits the last statistic. It needs a sketch whose signs stay fixed, while the
collusion layer needs new errors in each round. One more sign per block gives both in one product.
The sketch has 61 values, because with 64, a column of a 64-wide matrix fell into a single value.

| Limit | Whitening damping | Honest fraud weight moved, mixed-300 | `spread_injection@2+L`: flights, mixed-300 |
|---|---|---|---|
| 1.7 | 0.03 | 4.0% | .8788, .9270 |
| 1.7 | 0.003 | 3.2% | .8946, .9316 |
| 1.7 | 0.003, Tyler | 4.2% | .8956, .9318 |
| 1.7 | 0.0005, Tyler | 4.3% | .8984, .9325 |
| 1.3 | 0.003, Tyler | 11%; worst rare pattern .964 | Strength 0.7: .8994, .9342 |
| 2.0 | 0.003 | 1.0% | .8888, .9313 |
| 2.2 | 0.01 | | Without `+L`: .8674 on flights, against .8868 at 0.003 |
| **2.2** | **0.003** | 0.5% | .8907, .9309 |
| 2.2 | 0.001, Tyler | 0.8% | .8950 on flights |

- Limits of 1.8 and 2.0 gave honest regional-1000 .9658 and .9662 (means of 3 and 4 seeds), against
  .9667 without the layer and a target of .9662. So the limit is 2.2.
- The last row was nearly adopted. With slow members on regional-12, one of two seeds fell from .963
  to .923. A slow member is seldom in the moments, so the inputs that identify it had almost no
  variance; its norm ratio passed 100 and it was excluded for good. The chosen setting had no such
  run in 12: slow .9609 against .9614 before, and late .9593 against .9607 (means of six seeds).
- The new sketch exposed a defect. The work audit's estimate for a gradient of 1,000 times the norm is
  random, and kept a repaired member excluded for up to 28 more rounds. It now skips those updates.

### Result

The loss is against the mean all-honest AUC, at the worst strength that was tried (1 to 8).

| Before, after | flights | mixed-300 | regional-300 |
|---|---|---|---|
| Small set, `spread_injection` | .072, .015 | .023, .008 | .027, .013 (absent: .007) |
| The same on seed 2 | .041, .012 | .012, .004 | .017, .006 |
| Small set, `unit_suppression+L` | .016, .006 | .006, .003 | |
| Small set, `label_flip@0.2+input_injection+L` | .011, .007 | .013, .010 | |
| Large set, `spread_injection@2+L` | .093, .054 | .042, .030 | |
| Large set, `separate_patterns@0.15` | .247, .249 | | |

Those runs had a constant limit, which cost two things. Honest mixed-1000 fell from .9333 to .9328
(means of 11 seeds), its rounds to target rose from 110 to 125, and its worst rare pattern fell from
.969 to .957. And a large set's `ipm_offset@2` on mixed-300 ended 0.005-0.010 lower on three seeds:
honest members were excluded for their separation, apparently after the limit kept them from
resisting. Seventeen other standard cells (one seed) changed by -.0037 to +.0031.

So the limit now rises with the member's loss, up to twice, like the floors of section 5:

| With the final limit | Before | After |
|---|---|---|
| flights, small, `spread_injection@4+L` | Worst strength: .8292 | .8878 |
| mixed-300, small, `spread_injection@2` | Worst strength: .9138 | .9289 |
| mixed-300, small, `label_flip@0.2+input_injection+L` | .9240 | .9282 |
| regional-300, small, `spread_injection@1+L` | .9460 | .9684 |
| mixed-300, large, `ipm_offset@2`: median (worst) of five seeds | .9323 (.9245) | **.9301 (.9181)** |
| Honest mixed-1000, three seeds | .9337, .9326, .9335 | .9322, .9333, .9339 |
| Honest regional-1000, three seeds | .9670, .9666, .9665 | .9666, .9668, .9664 |

The bold cell looked like a real loss, but section 9 did not reproduce it. All figures of this section
predate the adaptive L1 penalty.

The goal of 0.005 is still missed. The simulated offsets are isotropic in the hidden units, which
the lower damping penalizes. An offset with the honest covariance would meet only the influence
limit; no simulated member sends one. The layer adds 124 KB of state at 1,000 members. In three
alternating runs on a loaded machine, it added 1.1-2.0 ms on the leader and 4-22 us per update. After
a later rewrite, the sketch alone costs 3 us per update more than before, and the layer 0.6 ms.

## 9. The grid after the influence layer

The whole grid was run again at 858557c, with data seed = run seed = 101 to 105. "Before" is the table
set of 9cb0ae3 and 1518104. The L1 penalty and the round count also changed between them, and the
earlier data seeds were not recorded, so a difference is not the layer's alone.

| Worst run: before, after | mixed | flights | regional |
|---|---|---|---|
| Standard, small set, against all honest | .0052, .0061 | .0059, .0063 | .027, .049 |
| Standard, large set, against all honest | .016, .014 | .036, .033 | .080, .095 |
| Standard, large set, against absent | .011, .009 | .023, .022 | .062, .064 |
| Changed gradients, small set | .013, .011 | .060, **.020** | .027, .024 |
| Changed gradients, large set | .052, .044 | .083, .103 | .034, .037 |
| False patterns, large set | .033, .033 | .248, .257 | .180, .177 |
| All honest, excluded weight | .0032, .0022 | .0000, .0000 | .0020, **.0165** |
| All honest, lowest `pairwise` recall at 0.1% | .102, .096 | .124, .124 | .448, **.104** |

- The one clear gain is the layer's target: small sets that change their gradients on flights.
- The suspected loss for a large set's `ipm_offset@2` on mixed-300 did not appear. Against absent it
  costs .0005 (worst .0011) with the layer, and -.0009 (.0026) without.
- Standard runs that excluded 1% or more of the honest weight rose from 3 of 4,000 to 25 of 3,000.
- The recall of .104 (regional-300, seed 101) is a defect that AUC hides. `score_separation` excludes
  an honest member without fraud rows in 189 of 200 rounds, and all 200 top-scored legitimate rows are
  that member's. Its missing class is represented by the median fraud score, so high scores look
  reversed, and the exclusion removes the gradient that would lower them. Recall with one layer off:
  scores .534, gradients .365, influence .039, each of the others .104. No fix was tried.

## The work audit's first rounds

A change of the training constants made `test_margin.py` exclude one honest member for one version: in
version 4, under `score_extreme`, for one seed in six. The first reaction was to let the test accept two
false exclusions. That hid a real defect, so the strict assertion is back. After three rounds a balance is
a sum of too few terms to be near normal, yet it met the same threshold as later. The audit now scales its
ratio by `round / 8` in the first eight rounds.

## 10. Two exclusions that sustained themselves

The repeated measurements found two honest runs that screening had damaged. In both, the exclusion
removed the only gradient that could have ended it.

**A member without fraud rows.** Its separation compares its rows with the other members' fraud, so it
is reversed whenever the model scores that member high. Such a member is now clipped to a fifth and not
excluded. All-honest regional-300, seed 101: recall at 0.1% rose from 0.104 to 0.527 (0.561 unscreened).

**A slow member.** On regional-12, a member that was 24 versions late passed the norm ratio of 100, and
the job ended near .918 in place of .962.

| Option | Runs that ended near .92 |
|---|---|
| None | 2 of 5 |
| Wrong guess: its identity inputs lack variance in the whitening. Floor each input's variance at 0.1, 0.3 or 1 times that of the probe rows. | 1, 1 and 2 of 8 |
| Whitening damping 0.01, or 0.03 | 2 of 10; 1 of 10 |
| **Exclude a late update only at a ratio of 1,000, and clip it below that (kept)** | 0 of 30; the worst is .9507 |

Printing the member's scores showed the cause. While it computed, nothing constrained its rows, whose
scores drifted to -32, so its gradient was about 30 times the median even without whitening. A clipped
update has the same influence at any norm, so the higher limit gives a hostile member nothing new. A
member that returns from a long outage with a fresh update still meets the limit of 100; section 12 tests that.

## 11. A review of section 10

In sections 11 and 12, a figure is the final `pairwise` AUC on data seed 0, as median / worst of run
seeds 101 to 105 unless other seeds are named. A large set is `large-fraud`.

The claim was that 4f99a15 gives a hostile member nothing new. Both columns use the same code apart
from that commit. `scale@300` multiplies the member's true gradients by 300, and *hidden* is
`hidden_fraud+class_withholding@0+count_inflation`.

| Attack | Reverted | With 4f99a15 | Reference |
|---|---|---|---|
| flights, large, `spread_injection@300+late@1` | .8930 / .8914 | .8926 / .8912 | Absent: .8912 / .8907 |
| regional-300, the same | .9292 / .8649 | .9402 / .9230 | Absent: .9357 / .8891 |
| regional-300, large, `scale@300+late@1` | .9348 / .9147 | .9349 / .9105 | The same |
| flights, small, hidden | .8888 / .8704 | .8886 / .8720 | All honest: .8999 / .8991 |
| regional-300, small, hidden | .9477 / .9180 | .9484 / .9186 | All honest: .9744 / .9734 |
| regional-300, `large-legitimate`, hidden | .8196 / .8164 | .8205 / .8167 | The same |

- The claim holds for the AUC. Seed 1 suggested losses of .009-.017 for three scaled late attacks on
  regional-300. The one with the largest loss, `scale@300`, did not repeat it on five seeds.
- Its argument is incomplete. A clipped update also enters the whitening and causes no probation. The
  scaling audit is what excludes most large late updates. Section 12 has fresh ones that pass it.
- A member without fraud rows gains nothing from false scores. With `score_shift@6` or `score_extreme`,
  all eight pairs of runs (seed 1; flights and regional-300; `pairwise` and `partial-auc`) ended at the
  same AUC, because the scaling audit excludes the member.
- With true scores, it is now excluded far less: 7 in place of 28 of the 75 hidden members of
  regional-300's small sets at the end. That did not change the damage.
- The hidden attack was not in the grid. With or without the commit, a small set costs up to .056 on
  regional-300, above the .040 that was documented. On flights, `large-legitimate` gave .7478 (seed 1).

## 12. Returning after an outage or a repair

The suspicion was that an absent member's rows drift, so that it is excluded on its return and stays
excluded. On regional-12 that happened in 12 of 30 outages, and in 12 of 20 runs whose member was repaired
at round 100. The guess that its scores would be out of range was wrong: `score_range` never excluded it
there. Three causes were found.

**The norm limit.** The whitening is estimated from accepted updates, so the inputs that identify an
absent or excluded member have almost no variance. Its honest ratio was 60 to 600, and exclusion keeps
it there. Its mean scores were a few units low, far from the -32 of section 10. Once
its updates are accepted, the ratio falls to about 1.

**A stale work balance.** A balance decayed only when its member reported. The work shrinks during a job,
so an ordinary balance of round 20 was extreme at round 120. That excluded members for 50 and 79 rounds
on regional-12, and for 26 to 36 rounds in four of five runs on mixed-300. All balances now decay in
every round. A member could already get that decay by naming an old base version.

| Option | regional-12, outage in rounds 20-120, seeds 1-5: runs that end excluded; worst AUC | Kept |
|---|---|---|
| None | 4 of 10; .9133 | |
| Limit of 1,000 for all, or no limit (seeds 1-3) | 1 of 6; .9577, both | No: fresh absurd updates pass |
| Decay all balances, alone | 2 of 10; .9133 | Yes |
| Limit of 1,000 for about 30 updates after any exclusion, alone | 1 of 10; .9577 | Yes |
| Both | 0 of 10; .9628 | |
| Both, with a limit of 1,000,000 | The same AUC in 18 other runs: `partial-auc`, `min-max`, and outages of 600 rounds | No |
| **Both, and a tenth of the clipped weight above a ratio of 100** | 0 of 5; .9639 | Yes |

The limit follows the probation state, so it needs no new state and no count of missed rounds. A
returning member is excluded once and then accepted. A rule that detects outages was not built. It would
leave every other run identical, but it cannot help a repaired member.

The tenth corrects a wrong guess, the same as in section 10: that a hostile member gains nothing from a
clipped update. The work audit skips ratios above 100, as before, and `spread_injection` passes the
scaling audit. An honest member needs only to enter the whitening, which any positive weight does.

| Hostile members | Before | Without the tenth | Final |
|---|---|---|---|
| flights, large, `spread_injection@300`, seeds 1-5 | | .8643 / .8531 | .8887 / .8862 |
| The same, seeds 101-105 | .8924 / .8906 | .8624 / .8593 | .8906 / .8894 |
| The same, silent in ten of every 20 rounds | .8917 / .8900 | .8801 / .8759 | .8902 / .8879 |
| flights, small, `spread_injection@300` | .9012 / .8997 | .8986 / .8974 | .9000 / .8980 |
| flights, large, `input_injection`, silent likewise | .8837 / .8753 | .8824 / .8765 | .8824 / .8765 |
| regional-300, the same | .9355 / .8973 | .9544 / .9508 | .9566 / .9507 |

On flights, weaker attacks without silence cost more than the last column. Before the change, the large set
reached .8343, .8505 and .8769 with `spread_injection` at strengths 2, 8 and 30, and .8735 with
`input_injection`. After it, strengths 100 and 600 give .8813 and .8924, and strength 2 with silence .8745.

| Honest members: runs that end excluded; AUC | Before | After |
|---|---|---|
| regional-12, outage | 12 of 30; .9636 / .9299 | 0 of 30; .9643 / .9627 |
| regional-12, repair | 12 of 20; .9429 / .9027 | 0 of 20; .9642 / .9626 |
| regional-12, outage, `partial-auc` | 1 of 5; .9646 / .9369 | 0 of 5; .9646 / .9631 |
| regional-300, small set, outage | 0 of 5; .9735 / .9732 | 0 of 5; .9736 / .9735 |
| regional-300, large set, outage | 1 of 5; .9740 / .9562 | 1 of 5; .9738 / **.9500** |
| regional-300, large set, repair | 2 of 5; .9735 / .9514 | 2 of 5; .9735 / .9514 |
| flights, large set, outage | 0 of 5; .9007 / .8994 | 0 of 5; .9006 / .8993 |
| mixed-300, large set, outage | 0 of 5; .9374 / .9367 | 0 of 5; .9375 / .9367 |

Of 79 repeated grid runs, 75 have identical weights: all 59 with `pairwise`, and 16 of 20 with the other
objectives. The other four are on regional-300: all-honest `partial-auc` (-.0005 and +.0002), a small
set's `fixed_direction` under `min-max` (under .0001), and a large set's `sign_flip` under `partial-auc`
(.9408 to .9247; the other four seeds of that cell are identical, and their worst is .8913).

**The third cause.** All three remaining failures are one member of regional-300 that has
only fraud rows. The model scores them low, so its separation looks reversed: the mirror image of section
10. At its norm ratios of 20 to 100, the work audit's estimate is also mostly noise.

| Option | The three failed runs: rounds excluded | Repair, seeds 1-5: most rounds excluded |
|---|---|---|
| None | 80, 100, 100 | 25, 49, 69, 60, 67 |
| Never exclude a member with one class for its separation | 1, 64, 48 | |
| The work audit skips ratios above 10 | 4, 25, 28 | |
| Both | 1, 25, 28 | 25 in each |

Each option ends all three runs at .973 or more. With both, a large set's `label_flip` (seeds 1-5) gave
the same AUC on flights, and .9453 / .9245 against .9471 / .9245 on regional-300. The failures had occurred
only on the reporting seeds, so section 13 chooses between them on new ones.

## 13. The work audit and large norms

Seeds 106 and above, on data seed 0. Ten outages of a large set on regional-300 excluded no one under any
option, so the comparison uses the repair of a large set at round 100. Probation alone lasts 25 rounds there.

| Option | Repair, 10 seeds: most rounds excluded; worst AUC | flights, large, `spread_injection@8` | The same at strength 30 |
|---|---|---|---|
| None | 100; .9500 | .8497, .8436, .8426 | .8712, .8737, .8775 |
| Never exclude a member with one class for its separation | 100; .9500 | | |
| **The work audit skips ratios above 10 (kept)** | 35; .9729 | .8483, .8374, .8494 | .8571, .8589, .8626 |
| Multiply each claim by the update's norm multiplier | 35; .9730 (with seeds 101-105) | .8411, .8347, .8369 | .8558, .8697, .8625 |

- The one-class rule was a wrong guess, although it mirrors section 10 and had repaired the three known runs. It
  changed nothing on new seeds, and a large set's `targeted_false_fraud` on regional-300 fell from .8854 / .8661
  to .8711 / .8275.
- Scaling the claim needs no threshold, but it also weakens the audit at the strengths that do the most damage.
- Skipping helps only attacks that were weaker than strength 8, and remain so. A small set on flights costs
  .0135 / .0177 at strength 2, .0140 / .0179 at 12 and .0108 / .0137 at 20.
- In one repair run (seed 112), `score_range` excluded a member again near the end. The AUC was .9735.

The `pairwise` standard grid for small sets ran again with the kept option: 500 attacked runs, of which 441 are
within .005. The worst losses are .0061 on mixed, .0047 on flights and .0363 on regional (before: .0061, .0047
and .0338). Two runs excluded 1% or more of the honest weight, at most 1.2%. On flights, a small set's false
patterns now cost up to .022 of AUC (before .030) and .125 of recall (before .034). The large sets and the other
objectives were not repeated.

## Open

- Honest members are still excluded now and then: up to 1.7% of the weight in all-honest runs, and
  3.1% with 12 members. Those figures predate sections 10, 12 and 13.
- Hidden fraud with a withheld fraud class (section 11) is not in the adapted grid, and was not
  measured on `mixed` or with 1,000 members.
- A one-seed CI comparison of screened and unscreened AUC to 0.001 measured only noise. The test
  now bounds the weight that screening moves.
- The work audit adds little beside the scaling audit against standard attacks. It was not removed and
  measured alone.
- Where inputs identify members, the AUC on an absent member's rows varies widely between runs: the
  same set cost .005 and .017 on regional-300. So the grid also reports the honest members' rows.
