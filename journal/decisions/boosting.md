# The boosting algorithm

> Superseded by [wide-rounds.md](wide-rounds.md) in its solver, its growth constants and its training kernels.

## Problem

On `card_window`, the network had a test AUC of .9371 and a recall of .334 at 0.1% false positives. Pooled LightGBM has .9472 and .423.
A prototype that boosted on summed histograms had reached .9434 and .417, but it knew every merchant, and had no masks or screening.
[boosting-stage.md](boosting-stage.md) covers the stage's place in a job.

## Method

Options were compared in a simulation on the production modules, with cached network scores, summed vectors and noise. Cells are test AUC; recall.
**Each is one run, on the test rows, so all tables named under "Options" are tuning data.** Differences below about .0003 on `card_window`, and .001
elsewhere, are noise. `rules-40k`, `mixed-40k` and `cards-40k` had generator seed 5. The defaults changed between the tables below, so compare only within one.

## Options

### The network stage

| `card_window` | Network | After 100 boosting rounds |
|---|---|---|
| 4,096 merchant buckets, 1 GiB of rows per class | .9371; .334 | .9405; .371 |
| 32,768 merchant buckets and 3 GiB, together | .9410; .357 | .9441; .391 |
| The same, stopped after 20 of 44 rounds | .9343; .268 | .9420; .365 |

**Wrong guess: a short network stage is enough.** A better network carries through, so the stage keeps its plateau rule. Equal shares had given 300,000 merchants as many
buckets as 240 categories. Collisions are about values over buckets, so their sum is least if counts follow square roots. The two changes of the second row were not measured apart.

Those boosting figures have a fault of the simulation: it pooled members' samples without their weights, so the trees learned the sampling rate from `card_bin`.
With weights, 50 rounds gave .9443; .386 in place of .9430; .379.

### Large vocabularies

| Columns, 50 rounds | `bank_pilot` (network .9305; .214) | `rules-40k` (.8259; .095) |
|---|---|---|
| The step rows' frequent values | .9326; .245 | .8382; .112 |
| Those, and the network's lookup weight as an ordered column | .9221; .225 | .8326; .111 |
| None | .9324; .228 | |
| Out-of-fold frequency | .9358; .251 | |
| Frequency, and fraud rate | .9311; .245 | |
| Frequency, and fraud rate except for merchants | .9355; .253 | |
| Frequency, rate, and members' values with 13 fraud rows | .9307; .246 | .8358; .108 |
| The same with 5 folds in place of 3 | .9297; .250 | .8368; .111 |
| Frequency, and members' values with 43 fraud rows | .9356; .259 | |

On `card_window`, with 100 rounds, the rates gained .0010; .016 and the frequent values .0012; .009.

- **Lookup weights as columns fail,** because they were fitted to the rows' own labels, and trees trust them too much. The network's score as a column
  has the same fault, and would make ONNX inexact. Removing it changed `rules-40k` from .8294 to .8326, together with a test of each leaf's mass against the noise.
- **Subtracting the lookup terms,** so that out-of-fold rates could replace them, gained nothing: .9305; .238 against .9311; .245 on `bank_pilot`, and
  .9401; .359 against .9402; .373 on `card_window`.
- **The merchants' rate fails on `bank_pilot` because of bursts.** A burst has one merchant, and spans the folds. I first blamed the folds' negative correlation, but
  coarser rates, a larger prior and unfolded frequent values all changed nothing.
- Folds by day would fix that, but members' samples keep no timestamps. Folds by member would reverse the rate of a value that one bank owns, because its fraud is at an
  investigation unit. Neither was built.
- **So the step rows test each rate.** The validation rows failed as the test: bursts straddled them and the step rows. Testing the members' rate but using that of all
  rows failed too: a real job had .9291, and .9337 once the column had the members' rate alone.
- In a counting round, each class has its own share of members' rows. With one share, the fraud class's noise discarded 880,000 legitimate rows.

**Why the prototype lost .008 without noise** (from its code; not rerun): its frequency column counted each row itself. A merchant with a legitimate count of 0 then
proves that a training row is fraud. The noise blurred that leak. With out-of-fold frequencies, no noise is better, as expected: .9439 against .9437.

### Leaf values

The prototype divided each leaf's step by its overlap along the previous round's proposals. That diverged when many leaves were alike.

| `card_window` | Overlap divisor, round 25 | Joint Newton step, round 25 |
|---|---|---|
| Two splits per probe | .9428; .374 | .9440; .380 |
| 80% of the nodes lose a condition | **.8853; .283** | .9440; .384 |
| 24 root splits (joint step: and repeated probes) | .9429; .370 | .9444; .388 |
| 1.6 times the learning rate | **.7801; .087** | |

The joint step takes the leaves' correlations from 3,000 sampled step rows. It raised the leader's time from about 18 to 45 ms per round. It needs no agreement in sign between a leaf and its
proposal (.9444 with and without).

### Growth

Each row changes one value. The base of `rules-40k`, at 80 rounds, has .8388; .110.

| Change | `rules-40k` | Kept |
|---|---|---|
| A split needs a gain of 6 | .8430; .119 | 4 |
| Leaves' scale 1.5, not 3 | .8418; .114 | Yes |
| 12 cells, not 6 | .8419; .115 | 10 |
| Ridge 3, not 10 | .8360; .106 | 5 to 20 |
| No repeated probes | .8354; .107 | No |
| 8 root splits, not 24 | .8376; .114 | No |
| 30 columns per probe, not 14 | .8404; .112 | No: no gain on `card_window` |
| Learning rate .45, not .25 | .8375; .108 | No |
| Tail ratio at most 12 | .8395; .102 | No |
| Larger scales for small nodes; 30 nodes of single values; more listed values; larger batches | .8383 to .8391 | No |
| No noise | .8437; .124 | |
| The kept changes together | .8465; .129 | |

| Change, 150 rounds | `card_window` |
|---|---|
| Learning rate .48, network weight .7, 300,000 sampled rows per class | .9460; .412 |
| Learning rate .27 | .9464; .414 |
| Network weight .9 | .9459; .417 |
| 700,000 sampled rows | .9469; .417 |

The defaults are .25, .75 and 600,000. At 40 to 50 rounds, `card_window` stayed within .0005 for 10 to 30 columns per probe, 5 to 10 cells, one to four splits per probe, and dropping a
random condition in place of the oldest. Tail ratios of 2 and 20, against 6, lost .0003 and .0007. So the rows and the hashed merchants limit it, more than the search.

**The minimum gain first cost small tables:** .009 AUC on one with 1,800 fraud rows. So a round keeps its best 40 splits. Done unconditionally, that lost .03 with 30 step
fraud rows, which ten validation rows did not notice. Starting after the first measured gain still lost .007 on a smooth signal. So they need
a gain in one of the last two rounds, and a mass of 5 per split. On eight small public tables with little noise,
a ridge of 6 in place of 20 gained .0035, and 2.5 times the probes .0031.

### The stop rule

Leaf sums are not out of sample: only their noise is new. Their excess over a squared z-score of 10 still separates tables. In thousandths of the total mass, the first rounds had 0 to 1
on `mixed-40k`, where trees gain nothing, about 10 on `cards-40k` and `rules-40k`, and over 25 on the larger window tables. It reached 0 while `card_window` and the small tables still
gained. So it ends only a stage that never gains, and otherwise overrides a plateau of the 1,200 validation fraud rows.

The final blend was the best of four by validation AUC. That choice was mostly chance, and cost recall. It is now .9 unless another is a standard error better.

### Speed

Matching 512 rules with one vector AND per column, from a table without repeated entries, and adding values under masks, nearly halved the simulation's CPU time on `card_window`: 152 s to 77 s
for 43 rounds, together with a limit on a probe's share of the rows. These times are from a loaded machine.

### Found only in real jobs

The masked sum's rounding variance was divided equally between the classes, although the fraud class's unit is up to 20 times larger. The legitimate noise was overstated four times, which hid
splits. Correcting it raised `instant_scams` at round 40 from .9317; .244 to .9337; .266, together with the change to the counting rounds.

With a million fraud rows, the rounding error itself was 3.6 times the privacy noise. `card_window` had .9434; .380 at round 40, and the simulation reproduced that: .9434; .376 with
such an error, and .9449; .397 without. Larger scales for small nodes recovered only .0004. The fixed-point scale lets one coordinate have a sum's whole norm, but a histogram's largest has
under a fifth of it, or 0.8 in a counting round. So large jobs use up to four times that scale.

## Not reached

- **Real jobs on `card_window` stay far below the simulation's .946; .41.** Seed 2102 went from .9410; .362 to .9413, .9417 and .9403 at rounds 40, 80 and 120, and its final blend had
  .9433; .384. It also made more rules per round. The cause was not found. The simulation has no screening, and a wrong member weight there had cost .0013 through `card_bin`.
  So the screen's changing weights are the first suspect. A job forked after 8 network rounds had, at boosting round 30, .9405; .345 with the defaults, .9406; .349 without the screen's limits, and
  .9392; .335 without the finer fixed-point scale. So that scale helps. The run ended before the rounds in which the AUC fell.
  A longer comparison then [found the cause in the alignment screen](screening-histograms.md#the-alignment-screen-cost-card_window-most-of-the-stages-gain).
- With a few hundred validation rows, the final blend can be worse than the network. One test job with 2,000 fraud rows and a smooth signal lost .004.
- Under the noise that hides rows, tables with under about 3,000 fraud rows boost on their step rows alone. Of ten such public tables, eight changed by under .001. With a noise of 0.36,
  seven had gained .004 on average in 40 rounds. So small tables that trailed LightGBM still do.
- `rules-40k` gains .02, but its LightGBM was not run for this seed. Without noise it gained .005 more.
