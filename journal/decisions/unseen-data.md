# Defaults on unseen data

**Problem.** The defaults matched the pooled reference on two presets of one generator and on flights,
which they were tuned on. That says little about another consortium. Current figures are in
docs/quality.md at commit 89c556e.

**Method.** Six generators were written without reading `data/synthetic/`, and two public tables were
split by a natural column. Six data sets were used for diagnosis at once. Three were reserved, and
fedauc ran on them only after the learning defaults were final; nothing was tuned afterwards.

Each reference is the better of two searches of `pooled_reference.py` from different starts (250 to
2,000 steps). The two differed by up to 0.004 (ledger-40: .8911, .8954), so one search is not enough,
and a gap may still be understated. The reference has no input noise or L1 penalty.

## First measurement

Ablations have screening off. They are medians of three seeds; census has one seed.

| | linear-6 | ledger-40 | additive-500 | trees-40 | census |
|---|---|---|---|---|---|
| Pooled | .7606 | .8954 | .8522 | .8093 | .9519 |
| Defaults before 0b2879d | .7097 | .8643 | .8442 | .8043 | .9515 |
| Screening off | .7136 | .8643 | .8429 | .8058 | .9519 |
| `min_class_rows` 1 | .7121 | .8634 | .8501 | .8044 | |
| `regularization` 0.5 | .6562 | .8457 | .8010 | .7798 | |
| `regularization` 1.5 | .7409 | .8456 | .8509 | .8045 | |
| No input noise | .6848 | .8892 | .8108 | .7843 | |
| Input L1 0.5 (default 0.28) | .7348 | .8113 | .8544 | .8102 | |
| Weight decay 0.5 (default 0.16) | .7415 | .8579 | .8506 | .8072 | |
| 60 rounds | .7246 | .8635 | .8470 | .8064 | |
| 400 rounds | .7055 | .8630 | .8384 | .8014 | |
| `cross-entropy` | .7132 | .8644 | .8452 | .8089 | |

Input noise caused both large gaps, in opposite directions. Independent noise erased ledger-40's
signal, a difference of correlated columns. On linear-6 the noise was too weak to stop overfitting.
The feature encoding was not ablated: the reference shares it, so its losses do not appear in a gap.

| Option (one or two seeds) | Result |
|---|---|
| Noise with the inputs' correlation matrix | ledger-40 .865 to .896; presets and flights lose up to 0.0015. Adopted, for continuous inputs. |
| That noise at deviation 0.225, 0.52, 0.9 | linear-6 .711, .746, .772; additive-500 .842, .851, .840 |
| Stronger independent noise (0.78) | ledger-40 .848: it needs the correlation |
| Noise with the covariance matrix | flights .902 to .889, trees-40 .804 to .787: rare indicators need their noise |
| Wrong guess: deviation 0.9 for every small table | census-rare falls from .9424 to .9377 already at 0.6 |

0b2879d scales the noise by the pool's pair error instead ([optimizer.md](optimizer.md)). Five seeds
then gave linear-6 .7676, ledger-40 .8949, additive-500 .8490 and trees-40 .8031. After eaea6c1, which
uses less noise on narrow tables, five other seeds gave ledger-40 .8921, with a worst seed of .8798.

## The reserved data sets

| | clusters-400 | network-100 | searches |
|---|---|---|---|
| Pooled | .7919 | .9397 | .7071 |
| Defaults, five seeds | .7903 | .9315 | .6941 |
| `fedauc simulate`, one run | .7925 | .9307 | .6903 |
| `min_class_rows` 1, five seeds | .7930 | .9311 | .6985 |
| `regularization` 0.5, two seeds | | .9338 | .6630 |
| Input L1 0.12, two seeds | | .9361 | .6833 |
| Input noise 0.05 / 0.25 (default 0.15), two seeds | | .9304 / .9308 | .6870 / .6824 |

searches was not blind after all: `experiments/optimizer_search` tuned on the same source table, with
another label. Its `fedauc simulate` run excluded one honest member at some point. Two thirds of its gap are
unexplained.

## A penalty that adapts to the job

The input L1 penalty has no single good value: 0.34 closed trees-40, while 0.12 recovered over half
of network-100's gap. The figures in this section are AUC minus the pooled reference, in units of
0.0001. Searches ran without screening, and with large consortia merged into 16 members. One run
varies by about 10, and by 20-30 on ledger-40, searches and linear-6.

### Each option alone

One seed. The penalties' code is in `experiments/adaptive_penalties.py`.

| Option | regional-1000 | mixed-1000 | flights | network | trees | additive | ledger | searches | linear |
|---|---|---|---|---|---|---|---|---|---|
| Fixed penalty | -21 | 9 | 12 | -77 | -31 | -34 | -37 | -108 | 105 |
| Per input, 0.08 to 0.5 by the row's norm | 0 | -22 | 22 | -18 | -33 | -58 | -468 | -196 | -29 |
| Per input, 0.12 to 0.7 | -21 | -8 | 4 | -15 | -17 | -71 | -612 | -219 | -19 |
| Per weight | -28 | -37 | 13 | -35 | -16 | -52 | -268 | -227 | -1 |
| Group lasso 0.15, L1 0.1 | -56 | -52 | -54 | -566 | -52 | -39 | -425 | -129 | -96 |
| Nuclear norm 0.12, L1 0.15 | -19 | -36 | -42 | -145 | -138 | -59 | -220 | -103 | 52 |
| Both, and a hidden nuclear norm | -102 | -147 | -221 | -604 | -69 | -1337 | -1188 | -347 | -700 |
| L1 0.12, three times the decay | -29 | -43 | -22 | -19 | -147 | -60 | -48 | -132 | 125 |
| No hidden L1 | -14 | 3 | 15 | -46 | -61 | -55 | 38 | -191 | 36 |
| Rate 0.07 | -22 | -29 | -2 | -42 | -58 | -32 | -41 | -152 | 54 |
| Average decay 0.94 | -17 | 11 | 13 | -95 | -5 | -22 | -71 | -104 | 104 |
| The same, and a final rate of 40% | -12 | 13 | 9 | -119 | 11 | -22 | -89 | -88 | 58 |
| Gain from nonzero weights per fraud row | -17 | -15 | -14 | -13 | 36 | -48 | 79 | -99 | 75 |
| The same, steeper and up to 2 | -13 | -15 | -56 | -13 | 84 | -24 | 96 | -55 | -121 |
| The same gain, mostly on the hidden layer | -23 | 5 | -23 | -41 | 27 | -30 | -10 | -110 | 60 |
| The same gain, also on the decay | -30 | -3 | -64 | -15 | 14 | -37 | 105 | -101 | -185 |
| The same gain, average 0.94, final rate 40% | -9 | -8 | -15 | -14 | 69 | -34 | 69 | -93 | 91 |
| Gain with a deadband of 0.55 to 4 (two seeds) | -18 | 2 | 5 | -20 | 7 | -30 | 51 | -96 | 97 |

**Wrong guess: a penalty per input.** Reweighting is positive feedback. ledger-40's signal is a
difference of two columns, each useless alone, so presumably both are penalized before it is found.

**What worked.** Printing the weights showed the cause. At round 110, the fixed penalty had left
network-100 with 23 of 64 hidden units and 350 nonzero input weights for 24,000 fraud rows, and
ledger-40 with 15 units and 120 weights. trees-40 had 11,000 weights for 13,000 rows. The nonzero
count is the lasso's degrees of freedom, needs no label and no message, and gives negative feedback.
A target proportional to `N` lowered the penalty too far at 200,000 rows (-41 against -20), hence
`N^0.4` and the limit at 40,000. The step takes a few microseconds more.

### Retuning everything around the gain

A 20-run Plackett-Burman design over 11 constants, and 15 more settings, led to: a gain without a
deadband, average decay 0.94, weight decay `0.07 / N` (at 10,000 rows; at most 9 times), L1 0.27 and
0.09, dropout 0.54 and noise 0.1275. With screening, and as means:

| | regional-1000 | mixed-1000 | regional-300 | mixed-300 | flights | mixed-12 | regional-12 | Runs below target |
|---|---|---|---|---|---|---|---|---|
| Seeds 11-14: fixed | -13 | -5 | 7 | 6 | -5 | 61 | 22 | 1 of 28 |
| Seeds 11-14: retuned (exponent 0.4 below the target) | -5 | -1 | 13 | 16 | -1 | 51 | 29 | 0 of 28 |
| Report seeds: fixed, and the deadband | -16 | -8 | 4 | 4 | 4 | 58 | 21 | 4 of 35 |
| Report seeds: retuned | -11 | -11 | 12 | 14 | -5 | 56 | 25 | 4 of 35 |

Its slack at 1,000 members did not carry over to the report seeds, where mixed-1000 fell to .9305
and one flights seed missed. More dropout, a higher rate, a shorter rate decay, and more hidden L1
with more noise each moved the two 1,000-member means by 5 or less (seven seeds). It is about 0.001
better at 300 members, but would invalidate every attack and staleness measurement. It was rejected
at first, and adopted [below](#the-retuned-constants-after-all).

### The deadband

The gain is exactly 1 while the count is 0.55 to 4.2 times its target. Those limits were chosen to
contain the presets (0.69 to 1.84) and flights (3.0 to 3.8), whose runs are therefore unchanged.
Four 1,000-member runs were compared with the earlier code, and had identical AUC curves. Those four
also showed that the earlier claim, that every report seed reaches its target, no longer held.

Median (worst) of five report seeds, with screening, on every table where the gain acts. The last
four had no part in choosing it.

| | Pooled | Fixed | With the gain | Final gain |
|---|---|---|---|---|
| ledger-40 | .8954 | .8921 (.8798) | .9047 (.9042) | 0.6 |
| network-100 | .9397 | .9315 (.9278) | .9375 (.9367) | 0.7 |
| trees-40 | .8093 | .8052 (.8023) | .8123 (.8094) | 1.2 |
| census | .9519 | .9516 (.9514) | .9519 (.9517) | 1.2 |
| census-rare | .9441 | .9421 (.9419) | .9433 (.9424) | 1.5 |
| voters | .8822 | .8756 (.8748) | .8761 (.8742) | 1.0 |
| birds | .8771 | .8723 (.8712) | .8722 (.8689) | 1.5 |
| caravan | .7262 | .7130 (.7017) | .7311 (.7271) | 1.5 |
| loans | .6439 | .5945 (.5725) | .6009 (.5838) | 1.4 |

A 288-288 model on mixed-12 ended with a gain of 0.9 and an AUC of .9297 (one seed). The gain was not
measured under attack, with late members or after a warm start.

### The retuned constants after all

Both variants missed at 1,000 members, so the job had to become longer ([optimizer.md](optimizer.md)),
and every figure had to be measured again anyway. With 200 rounds and screening, as the mean of eight
seeds (first three columns) or three:

| | regional-1000 | mixed-1000 | flights | network | trees | additive | ledger | searches | linear | movies | voters |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Deadband (33f801c) | -14 | -4 | 7 | -12 | 4 | -33 | 105 | -132 | 70 | -22 | -55 |
| **Retuned, no deadband (kept)** | -3 | 2 | 8 | -17 | 30 | -23 | 97 | -68 | 73 | -24 | -54 |

The retuned constants give the 1,000-member presets slack and halve the gap of searches. They also
need no limits that were drawn around the presets.

## A second blind check

All nine tables had been used by then, so two more were added with the code frozen at 858557c.
cards-150 was written without reading `data/synthetic/` or `algorithms/`. crashes is a public table
that the repository had not used. Both were committed, and both references computed, before fedauc
ran on them. Neither they nor the defaults changed afterwards.

| | cards-150 | crashes |
|---|---|---|
| Positive rows: training, held out | 11,898, 8,015 | 727, 453 |
| Pooled logistic regression | .8024 | .8726 |
| Pooled network, two searches | .8613, **.8614** | **.8793**, .8790 |
| Defaults, seeds 201-205 | .8599 (.8592) | .8764 (.8748) |
| Gap of the median (of the worst seed) | .0015 (.0022) | **.0029** (.0046) |
| Screening off | .8595 | .8766 |
| `min_class_rows` 1 | .8595 | .8762 |

One of two meets the goal of 0.002. Neither screening nor `min_class_rows` explains the gap of
crashes. Its reference was selected on 453 held-out positives, which may explain a part; that was
not measured.

The same code on the earlier tables, as gaps on the report seeds. The columns differ by the retuned
constants, 200 rounds and the screening changes together.

| | clusters | network | searches | census-rare | trees | additive | movies | voters | birds | loans | 200,000 rows |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Deadband (33f801c) | .0014 | .0021 | .0130 | .0008 | -.0030 | .0036 | .0018 | .0061 | .0049 | .0430 | .0047 |
| 858557c | .0033 | .0018 | .0100 | .0014 | -.0047 | .0029 | .0027 | .0049 | .0062 | .0619 | .0029 |

clusters-400, birds and loans were not in the retuning's comparison above, and all three became
worse. On searches, the tuning seeds' gap of .0068 did not hold on the report seeds.

## What remains

- **searches needs less noise, and linear-6 needs more.** In the design above, 0.55 times the
  continuous noise gained 101 on searches and lost 260 on linear-6. Their nonzero counts are alike,
  so this signal cannot separate them. A validation signal from training rows might; it was not
  tried, because members' scores would then steer the regularization.
- **The gap at 200,000 fraud rows is not regularization.** With the retuned constants and three
  seeds it was about -50 with screening, -22 without, and 0 without screening over 320 rounds. The
  row-work limit clipped at least ten honest members in about 150 of 160 rounds.
  At 858557c, the report seeds give -29 with screening and -17 without.
- `min_class_rows` costs 0.0039 on additive-500, 0.0060 on searches and 0.0026 on clusters-400.
- cards-150 and crashes stay blind only while no change is chosen with them.
