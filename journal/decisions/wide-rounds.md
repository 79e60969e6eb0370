# Wide rule rounds

## Problem

On three sites, `card_window` needed about 30 rule rounds to reach its target (.9453; .411), and 151 to end. A round of 16,000 words took 0.46 s, of which 0.34 s
did not depend on its length. So a wider round is cheaper per word. But simply widening the request diverged (.7983; .171 after 30 rounds), and a first stable
prototype took 2.7 times the CPU time.

## Method

The production modules ran on cached bins and network scores, with summed vectors, clipping and noise, but without masks or screening. Options were compared at equal
*model time*: `0.34 s + 0.12 s * words / 16,000` per round. Cells are the test AUC, and the mean recall from 0.05% to 0.2% false positives. **These are tuning data.**
One run varies by about .0002; .003 on `card_window`, and by .001 on the others. So most constants were compared in five two-level designs of 12 to 24 runs per table.

## The leaves' values

The step rows give the covariances of the leaves. The earlier solver rescaled them to correlations, which breaks the linear dependencies between leaves. With a thousand leaves,
that diverged. The new one leaves them unscaled, and solves by conjugate gradients on bitsets. That was not enough:

| Solver | A member's pattern that the step rows lack | Largest change of a score in one round |
|---|---|---|
| Release 0.6.0 | AUC .96 on the pattern, in nine seeds of ten | |
| Unscaled, raked with twice the Newton exponent | .48 to .96, oscillating | **146** |
| Raked with the exponent 1, and one synthetic row in each leaf | Stable | 1.7 |

Hundreds of leaves covered the pattern. No step row matched them, so each took a whole step. The benchmark tables did not show this: no raking, and no synthetic rows,
changed rules-300k by under .001.

**The covariances can still be wrong.** With a learning rate of .5 and a leaf threshold of half a standard deviation, three of five runs on `instant_scams` diverged, down to
.9112; .210. About 250 leaves on one vocabulary's three columns overlapped in the members' bursts, twice as much as in the step rows. Each reversal gave those leaves
the highest priority, so their count grew. Two changes address that:

- **Overlapping leaves share their priority,** by the square root of their share of a lone leaf's step. It also gains by itself: on `card_window`, .9449; .410 became .9455; .412 at
  8 s, and .9471; .424 became .9473; .426 at 26 s. The whole share in place of its root gained less.
- **A reversed step lowers the next ones.** In a test with ten copies of two columns, changes of 60 to 90 per round fall below 4. It never acted in an honest benchmark run.
  The divergence on `instant_scams` did not recur in 24 further runs, but four of those had neither change, so they prove nothing.

| Rejected | Why |
|---|---|
| Synthetic rows in the intersection of 4 or 16 leaves with one sign | It fixed two tests, and made a third oscillate between AUCs of .59 and .82 |
| A limit of 1.5 on the modelled rows' changes | Four more products. It lowered the worst changes in the tests by a third, and lost .001 on rules-300k |
| A second coordinate per leaf that measures its overlap | Not built: it needs its own screening, and a bounded encoding |

One overshoot remains possible. On a pattern in six columns that the step rows lack, the largest change was 15, against 12 in release 0.6.0.

## The search

| Change | Its own effect | Kept |
|---|---|---|
| No leaf for a child with over 80% of its probe (now 75%) | A third fewer leaves, and +.0003; +.003 on `card_window` at 16 s | Yes |
| A leaf's priority is its own squared z-score, not its split's gain | +.0015 to +.004 on rules-1200k at 16 s, and nothing on `card_window` | Yes |
| A leaf with a z-score of 5 is measured again | +.0003; +.003 on `card_window` at 8 s, and +.0008 on rules-1200k | Yes |
| Conjunctions of two splits of one probe as leaves, to skip a level | -.0005 on `card_window`, and nothing on rules-1200k | No |
| Probing new children at once | -.004 on rules-1200k at 16 s | No |
| A fifth of the priority for negative leaves | +.001 on rules-1200k, and -.0004 on `card_window` | No |
| More priority for small nodes; dropping a random condition | Up to -.002 and -.0003 | No |
| 42,000 words for 28,000 | +.0001; +.002 on `card_window` at equal time, and -.0005 on `instant_scams` at 16 s | By the fraud rows |
| Scales of `share ** -0.33` for `** -0.17` | +.0001, +.0009 and +.0004 on `card_window`, rules-300k and `instant_scams` | Yes |
| A learning rate of .3 for .5 | Equal at 16 s. At the end, +.0003 on `card_window` and +.001 on rules-300k | .33 |
| A least split gain of 9 for 4 | Half the download. -.0005; -.007 on `card_window`, and +.0016 on rules-300k | No |
| 8 cells for 10 | Nothing, but the tests of banks that are no members failed | No |
| 1,500,000 sampled rows for 600,000 | +.0002 on `card_window`, for 75% more CPU time in the sums | No |

**Wrong guess: sharp conjunctions need many rounds because each level takes two.** Both ways to skip a level failed. Better targets for the probes helped instead,
probably because a leaf's own z-score grows with each true condition. rules-1200k now has release 0.6.0's final .904 after 57 rounds, against about 150.
Past that, the fraud rows are the limit: rules-300k overfits from round 80, and ends about .001 below release 0.6.0.

## Hostile members

**Noise in the leaves alone passes the screens for many rounds,** in release 0.6.0 too. Its effect on a score grows with the leaves that a row matches, so wide rounds made it worse. Each leaf's
residual is now clipped to between 0 and 1.25 times the one that its split proposed. With simulated noise of seven standard deviations, `card_window-900k` had .9171 without a limit,
.9398 with -1 to 1.5, .9459 with -0.3 to 1, and .9465 with 0 to 1. Without an attack, the chosen limit gained .0009 on `instant_scams`, lost .002 on rules-40k and .0008 on rules-300k, and left `card_window` unchanged.

These are whole jobs of `attack_grid` with the seed 77101, as the loss of AUC against an all-honest job. The first three attacks led to the limit.

| `card_window-900k` | Release 0.6.0 | Wide | With the limit |
|---|---|---|---|
| Small set, `leaf_reversal@-4+leaf_noise@0.3` | .0094 | **.0095** | .0011 |
| Large set, `leaf_reversal@-2+leaf_noise@0.1` | .0093 | .0110 | .0043 |
| Small set, `leaf_noise@0.15` | .0029 | .0073 | .0002 |
| Large set, `leaf_noise@0.05` | .0043 | .0069 | .0018 |
| Large set, `ipm_offset@2`; its absence costs .0067 | | .0054 | .0055 |
| Large set, two kinds of `isotropic_noise` | | .0039 | .0028 |
| Large set, `false_split+leaf_reversal@-1` | | .0003 | .0008 |

On rules-40k, four attacks of a small set cost at most .0063, and two of a large set .0118, which was less than its absence.
On `card_window`, the first attack cost .0033; .027.

**Not solved: a large set's `ipm_offset@2` on `card_window`.** The AUC fell by .0133, which is within the margin, but the recall fell from .451 to .003, and an honest member was named.
Release 0.6.0 had .9444; .359 with that seed. The recall declined from version 28 to 64, while the set had a fifth of its weight and no feature was blocked. So a group of
just over 0.1% of the legitimate rows rose above all others. The selection missed that, because it gives the later version the threshold of 0.2%.
At version 42, the recall was .21. It was .11 without repeated leaves, .26 without splits of single values, and .19 with both children of every split, so none of those is the cause.

The selection's later test of the mean recall up to 0.2% changed nothing: .9373; .003. It compares with the version of the highest AUC, which follows a gradual fall. Comparing with the version of the
highest recall instead (`experiments/learning/best_recall.patch`) gave .9366; .040, so it was not adopted. About eight validation rows decide that threshold. The rules themselves must not raise that group.
The expected failure covers only the selection; no small job reproduces the attack yet.

Noise in the leaves keeps the measured gain positive, so such jobs ran to the limit of 300 rounds.

## Privacy

`histogram_recovery` on `bank_pilot`, with seed 5, matched none of 999 and none of 3,960 rows in its last sweep. Those jobs have narrow rounds, and no fit is feasible for a job with wide ones.
So 999 rows also got a large job's width and noise. These are the most rows in any of 40 sweeps, in one run each; chance explains up to 3 in the last column.

| Rounds; words | Within 0.06 | Within 0.25 | Within 0.5 |
|---|---|---|---|
| Release 0.6.0: 146; 2.3 million | 2 | 7 | 14 |
| Wide: 54; 2.0 million | 3 | 9 | 20 |

Consecutive sweeps vary by more than that difference, so the two runs do not show which design reveals more.

## The stage's end

A wide round has more leaves that exceed the chance level, so its measured gain levels off above 0. Each leaf now costs 8e-7 of the total mass, and the least gain is 5e-5.
Cells are the last round, and its loss against the best of all rounds in units of .0001.

| Leaf cost; least gain | `card_window` | `card_window-900k` | `instant_scams` | rules-300k | cards-300k |
|---|---|---|---|---|---|
| 0; 3e-4 | 65; 0 | 56; 2 | 69; 6 | Over 130; 9 | 67; 7 |
| 0; 6e-4 | 56; 1 | 40; 5 | 55; 7 | 122; 6 | 51; 2 |
| 8e-7; 1e-4 | 53; 1 | 41; 4 | 66; 6 | 100; 3 | 48; 1 |
| 8e-7; 3e-5 | 54; 1 | 55; 2 | 67; 6 | 100; 3 | 49; 1 |

No chance level from 6 to 35 suited all twelve tables. mixed-300k still runs 30 rounds past its best version, and loses .0006. One rules-40k job had about 210 rounds.

## The members' kernels

Matching one row against 512 nodes reads 64 bytes per column and block, although a node tests under three of 115 columns. Training now transposes 512 rows, and tests each
distinct condition on all of them with eight vector comparisons. Scoring keeps the old kernel, because it serves single rows.

| `card_window`, CPU time per round, on a loaded machine | Release 0.6.0 | Wide, old kernels | Wide |
|---|---|---|---|
| Leaves; probes; new rules | 485; 84; 351 | 1,760; 263; 976 | 1,080; 225; 676 |
| All members' sums and scores, s | 1.28 and 0.41 | 2.41 and 1.04 | 0.70 and 0.30 |
| A member's tables for the request, ms | 3 | 7 | 4 |

A sampled row takes 521 ns: 20 to transpose, 63 to match, 46 for its norm, 38 for the leaves and 354 for its 331 cells. At 2.5 GHz, one vector operation or one scattered addition per cycle
would take about 6, 15, 36, 31 and 132 ns, or 220 in all. The cells' five loads per addition stand in the way.

With AVX2 alone, a sampled row took 733 ns. The leader's growth and planning take 35 ms per round, against 15, of which the solver has 5. That difference is serial, and 3% of a round on three sites.
A member downloads 36 KB per round, against 16, but 1.9 MB per job, against 2.4. A rule's conditions are still sent twice: as a leaf, and in the increment.

## Linear rules: rejected

In every second round, about 350 nodes each got a linear function of all columns (`experiments/linear_rules`). That raised `card_window` from .9471; .425 to .9477; .429 after 30 rounds,
but its generator is Gaussian. These are medians of three seeds, with the prototype's constants, which were tuned on that table.

| Table | Rounds | Without | With |
|---|---|---|---|
| rules-300k | 50 | .8881; .136 | .8838; .128 |
| rules-40k | 60 | .8581; .118 | .8568; .116 |
| census | 30 | .9533; .187 | .9509; .174, and one run diverged |
| flights | 30 | .9051; .164 | .8319; .093 |

They would also have needed a new model format, and a screen for sums that set weights directly.
