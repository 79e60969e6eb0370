# The optimizer and its regularization

> Superseded by [Gauss-Newton steps and the basis network](gauss-newton.md).

**Problem.** The first engine used a prototype's settings: SOAP, rate 0.06, decoupled weight decay
0.8, 150 rounds. On the new consortia it ended at 0.923 (mixed-300), 0.961 (regional-300) and 0.897
(mixed-12) after 100 steps, against pooled references of 0.9363, 0.9722 and 0.9233. The references
take thousands of small-batch Muon steps.

**Wrong guess: too few steps.** 600 rounds without other changes gave 0.9251, *below* the same run
at round 240 (0.9291). Large preconditioned steps memorize the 40,000 fraud rows, and the reference
is regularized by its own gradient noise. The work therefore went into regularization.

Unless a table says otherwise, it comes from `experiments/optimizer_search/prototype.py` (one pooled
gradient per round), with tuning seeds 0-3. One run varies by about 0.001.

## Each change alone

| Change | Base | mixed-300 | regional-300 | mixed-12 | flights |
|---|---|---|---|---|---|
| Base A: 100 steps, one seed | | .9231 | .9612 | .8967 | .8879 |
| Adam in place of SOAP | A | .9159 | .9563 | .8969 | .8749 |
| K-FAC from unlabelled rows, best of 4 | A | .9195 | .9584 | .8987 | .8843 |
| Whitened Muon, best of 4 | A | .9097 | .9565 | .8874 | .8809 |
| SOAP bases from unlabelled rows | A | .9225 | .9622 | .8894 | .8751 |
| Nesterov momentum | A | .9217 | .9589 | .9000 | .8871 |
| Gradient normalized before SOAP (kept) | A | .9235 | .9629 | .8955 | .8889 |
| No decay on biases (kept) | A | .9240 | .9620 | .8979 | .8884 |
| Weight decay 0.2 / 1.3 | A | .9192 / .9182 | .9576 / .9581 | .8810 / .9029 | .8691 / .8913 |
| Base B: A with both kept changes, 150 steps | | .9260 | .9644 | .8977 | .8882 |
| L2 in the gradient in place of decay, best of 6 | B | .9236 | .9605 | .9033 | .8960 |
| Input noise 0.2 (kept) | B | .9275 | .9632 | .9102 | .9016 |
| L1 0.2 on the input layer, decay 0.6 (kept) | B | .9306 | .9680 | .9038 | .8874 |
| Base C: L1 0.12, decay 0.3, 200 steps, two seeds | | .9292 | .9685 | | |
| Gaussian dropout 0.4 before the output (kept) | C | .9337 | .9701 | | |
| Dropout 0.3 after the first layer | C | .9302 | .9698 | | |
| Additive noise on pre-activations, best of 4 | C | .9249 | .9703 | | |
| L1 0.07 on the hidden layer (kept) | C | .9301 | .9690 | | |
| Sharpness-aware offset along the last step, best of 2 | C | .9249 | .9677 | | |
| Plain Muon, best of 8 | C | .9312 | .9688 | | |

Two random searches (about 600 and 400 runs) then set the constants. A Gaussian-process fit to the
first one predicted 0.949 and was useless, because the terms substitute for each other; the medians
of the best 15% were used instead.

## A safe parametrization

Weight decay alone has a narrow range: too little overfits and too much erases the model. With L1,
noise and dropout, decay is small, and every term is capped below the optimizer's step. The best
values followed the fraud count: 10,000 rows wanted about 1.5 times the strength of 40,000.

Five public tables (`prepare_rdatasets.py`; 230 to 3,700 positive training rows) then showed two
mistakes, measured in the in-process runner. These tables took part in tuning from here on.

| | birds | stops | wages | movies | flights |
|---|---|---|---|---|---|
| Pooled reference | .8771 | .8365 | .9183 | .9677 | .9003 |
| Noise in proportion to (input deviation)^0.4 | .8594 | .8341 | .9150 | .9669 | .8998 |
| The same noise on every input (kept) | .8730 | .8380 | .9166 | .9665 | .9028 |
| Rate 0.02 in place of 0.11 (kept as a factor `N^0.25`) | .8731 | .8358 | .9163 | .9665 | .8989 |

Uniform noise acts as a ridge prior on rare indicators, which is what small wide tables need.

**A limit.** L1 assumes that columns are meaningful one by one. With mixed-300's inputs randomly
rotated, the defaults of that time gave 0.9311, and no L1 with decay 0.8 gave 0.9335. Halving L1
recovers most of that, but a milder step in that direction (L1 0.2, decay 0.32) already cost 0.0013
on mixed-1000, which has no slack.

**Independent input noise was a mistake.** On newly written data whose signal is the difference of
correlated columns (`ledger-40` in `benchmarks/quality/unseen`), it gave 0.865 against a pooled 0.891. With a
weak linear signal and 815 fraud rows (`linear-6`), its cap was too low: 0.710 against 0.761. The
noise now has the columns' correlations. No single exponent of `N` suited both weak and strong
signals, so its size also follows the pool's `1 - AUC` (one seed, or three for movies):

| Continuous noise | ledger-40 | linear-6 | diamonds | movies |
|---|---|---|---|---|
| Pooled reference | .891 | .761 | .9850 | .9677 |
| Correlated, `N^-0.55` | .898 | .751 | .9817 | .9645 |
| Correlated, `N^-0.7` | .902 | .770 | .9780 | .9626 |
| Correlated, `N^-0.55 sqrt((1 - AUC) / 0.08)` (kept) | .902 | .768 | .9856 | .9657 |

Applied in full to 40,000 fraud rows, the last factor gave .9317 on mixed-1000 in place of .9335, so
it fades out above 10,000 rows (.9328).

**Narrow tables.** With 315 fraud rows and 8 inputs, that noise reached its cap and gave 0.828, where
a pooled network gave 0.848. It now shrinks below 40 inputs, which gives 0.846-0.847. On `ledger-40`
(23 inputs) this cost about 0.007: two seeds went from 0.902 and 0.895 to 0.893 and 0.890.

**Slack at 1,000 members.** regional-1000 then sat on its target of .9662, and reached it for only
one of the five report seeds. That prompted one more search, on seeds 10-25, so the report seeds had
been seen once. At 40,000 fraud rows, less decay and more L1 gave .9666-.9671 in place of .9663, and
a shorter rate decay helped a little but delayed mixed-1000's crossing. 200 rounds gave .9675.

**Wide models.** 288-288 (99,000 parameters), 60 rounds: 0.9322 at the full rate and 0.9335 at
0.47 times the rate, with 0.9026 against 0.9217 at round 24. Hence the factor `sqrt(64 / width)`.
Over 160 rounds that model then overfitted (0.931 at round 60, 0.927 at round 130), and screening
excluded the members whose rows it had memorized (0.842). On mixed-12, 1, 1.25 and 1.5 times the
regularization gave .9167, .9273 and .9328, hence the factor `(width / 64)^0.25`. That gave
0.9388 on mixed-300 without screening, but still 0.847 with it, so overfitting was the wrong
diagnosis of the collapse: collusion screening clipped about 30 honest members. After commit 1518104
the same model ends at 0.9344, and at 0.9368 with `collusion = false` (one seed).

## Fewer rounds

| Change, in the in-process runner | Result |
|---|---|
| Publishing an average of the iterates | Round 90 of 150: .9328 against .9290 (mixed), .9698 against .9671 (regional). No change at the end |
| Decay over the last 30% in place of 55%, rate 0.15, batches of 20,000 and 48,000 | 120 rounds match the earlier 150 |
| 80 / 160 rounds with the final constants | .9340 / .9376 (mixed-300), .9708 / .9732 (regional-300) |
| 120 / 160 rounds at 1,000 members | .9316 / .9327 (mixed; target .9319), .9655 / .9669 (regional; target .9662) |
| Refreshing each SOAP basis every second step | Within 0.0004, at half the QR time |

The 1,000-member consortia decide the default of 160.

**Importance sampling** (prototype): choosing 24,000 legitimate rows from 96,000 by their
coefficient gained 0.0010 on mixed-300 and 0.0005 on regional-300; simply using all 96,000 gained
0.0012 and 0.0009. It would also break the rule that shared scores are a uniform sample, on which
the pool and screening rely. Rejected.

**A label-free stopping rule.** The rule tried: stop when the rank correlation of unlabelled rows'
scores, between models ten rounds apart, passes a threshold. No threshold transfers. On `stops` the
correlation is 0.993 when training is complete; on flights it is 0.985 with 0.007 still to gain; and
on mixed-300 it never passes 0.983. A threshold of 0.995 is safe but fires only on small tables,
whose jobs are short anyway, and stopping does not change time-to-target. Rejected.

**Warm start** (one seed; day 1 is another mixed-300 population): rounds to the target were 99 from
a cold start, and 48, 20, 13 and 10 with 1, 0.45, 0.23 and 0.09 times the rate. At the full rate the
AUC first fell from 0.929 to 0.859. The factor is 0.2, which leaves room to learn a new pattern.

## Scores drifted off the grid

A pair objective ignores a shift of all scores, and unpenalized biases drifted upwards by about 3
per 150 rounds. In a 1,500-round job the scores passed the tables' limit of 32, and `partial-auc`
fell from 0.886 to 0.74. The class scales now push back once the mean probe score leaves [-4, 4].
The same job then keeps its scores within [-3, 21], and ends at 0.885.

## 200 rounds in place of 160

Five in-process seeds had reached the target at 1,000 members, two of them by 0.0001. That was luck:
on a real cluster, seeds 1-3 of mixed-1000 ended at .9306, .9340 and .9312 against a target of .9319.
One run's standard deviation is about 0.001, so the mean must be about 0.002 above the target.

Figures are the mean final AUC above the target, in units of 0.0001, on mixed-1000 / regional-1000.
The first rows merge the members into 16 and turn screening off, for speed, with six or nine seeds.

| Option | Above the target |
|---|---|
| Fixed L1 penalty, 160 rounds | 17 / 6 |
| 200, 240, 320 rounds (mixed only) | 22, 26, 24 |
| The rate decays only to a half, and the average spans 20 iterates | 20 / 9 |
| That with no rate decay | 16 / 6 |
| That with rate 0.11; more dropout; momentum 0.93; more noise; more hidden L1 | 18 / 7; 22 / 6; 18 / 6; 12 / 8; 12 / 9 |
| Adaptive L1 penalty ([unseen-data.md](unseen-data.md)), 160 rounds | 21 / 5 |
| That with 200 rounds | 29 / 10 |
| **All members and screening, eight seeds: adaptive L1, 200 rounds (kept)** | 22 / 17; worst seed 4 / 12 |
| The same with 240 rounds and a longer average | 25 / 21; worst seed 6 / 11 |

On eleven smaller tables, 200 rounds were within 0.0007 of 160 (three seeds). The price is a job that
lasts a quarter longer, which matters most when it waits for slow members.
