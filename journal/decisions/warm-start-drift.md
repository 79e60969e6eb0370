# Warm starts on unchanged files lost AUC

## Problem

Each warm start under `pairwise-tail` lost up to .004 AUC on `cards`, and the losses added up. Under `pairwise` the AUC was flat.

Figures are tuning runs in process, of one or two seeds. "3%" and "0.1%" are `cards` at those fraud rates, with 4,800 fraud rows and an
independent test table. 30% of the 3% table's rows are copies of another member's, which makes it harder than its row count says.

## Cause

Over four jobs at 3%, the training AUC rose from .978 to .988, the test AUC fell from .909 to .898, and the weights' L1 norm rose from 1,420
to 1,680. Under `pairwise` the norm fell from 1,170 to 940.

The penalties were tuned for the pair loss. With the tail loss, the objective's mean coefficient is 2.5 to 5 times as large (1.25 on searches, 6.7 on
diamonds), but L2 stayed the same and L1 rose only by the root. So the optimum overfitted. A cold start hid that by stopping after eight
damped rounds, and a chain of warm starts converged to it.

## Options

The AUC after the first and the fourth warm start from one `pairwise` parent:

| Change | 3% | 0.1% | Month, day 40 |
|---|---|---|---|
| None | .9100; .8989 | .9743; .9721 | .9291; .9305 |
| `pairwise` | .9147; .9144 | .9753; .9754 | .9248; .9254 |
| A tail loss that ignores fraud rows far below the threshold | .9105; .9019 | | |
| Twice the input noise | .9119; .9036 | | |
| Twice the dropout | .9156; .9113 | .9754; .9756 | .9292; .9317 |
| Ten times L2 | .9165; .9136 | .9752; .9754 | .9292; .9319 |
| The loss divided by its ratio to the pair loss | .9148; .9144 | .9751; .9751 | .9268; .9294 |
| Only L1 in proportion to that ratio | .9139; .9091 | .9752; .9760 | |
| **L1 and L2 in proportion to it** | .9151; .9140 | | .9282; .9322 |
| The lookup weights' prior too | .9149; .9138 | | .9269; .9291 |

- A wrong guess: that the tail loss memorizes the fraud rows that look legitimate. Without their gradient the training AUC stayed at .971,
  and the test AUC still fell.
- An L2 penalty of `2 / N` times the ratio to the power 1.5 was best on these tables (.9195 and .9326). It cost flights .003, movies .003 and searches .006.
- Stronger penalties made a warm start forget more and learn less. The [one-sided anchor](warm-start-anchor.md) more than restored both.

## What remains

With the final [row clipping](row-clipping.md), eight jobs at 0.1% stay flat (.9718 to .9724), and the month rises. At 3% they go from .9176 to .9134
(three seeds), and without the copies from .9165 to .9140. A likely cause is that unreported fraud there fills the top 0.1% of the legitimate scores, so the tail
loss fits label noise; that was not measured. Further attempts at 3%, one seed, from .919 to the eighth job:

| Change | Eighth job | Cost elsewhere |
|---|---|---|
| None; a two-sided anchor; `pairwise` | .9140; .9126; .9207 | |
| The lookup prior times the ratio | .9156 | Month .003 |
| That, and L2 times the ratio's square | .9189 | Month .0025 |
| That, and a class ratio of 20 | .9179 | Not measured |
| L1 times the ratio to the power 1.5 | .9180 | Month .004; 0.1% .002 |

The final measurement (commit a9c6cb2, five seeds, ten jobs) was flat on fresh `cards` data at both rates, but lost .0036 on the month's report rows. Tuning had looked only at
its next-day table, which has a pattern that the report lacks. One seed, from the cold start to the tenth job:

| Month, day 40 | Report AUC | Next-day AUC | Next-day recall |
|---|---|---|---|
| Without the ratio | .9333 to .9183 | .9261 to .9244 | .375 to .393 |
| With it | .9336 to .9304 | .9247 to .9300 | .350 to .399 |

Part of the remaining loss may be what that pattern costs on rows without it. The next-day AUC also peaks, at .9310 in the fourth job.
