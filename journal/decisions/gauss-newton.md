# Gauss-Newton steps and the basis network

## Problem

SOAP on a 64-64 ReLU network needed 70-175 rounds for the target, and every job ran 200. A round trip
costs 0.25 s or more, while the coordinator's step took 2 ms. So coordinator time was traded for rounds.

## The prototype

A NumPy simulator with pooled gradients and no screening. Cells are rounds to target ("-" is never) and
the AUC at round 30, as means of three seeds.

| Variant | mixed-1000 | regional-300 | flights |
|---|---|---|---|
| SOAP, ReLU network, best of 12 settings | -; .9125 | -; .9575 | -; .8934 |
| Gauss-Newton, ReLU network | -; .9252 | -; .9646 | -; .8955 |
| SOAP, basis network | -; .9270 | -; .9658 | -; .8975 |
| **Gauss-Newton, basis network** | 16; .9361 | 16; .9736 | 11; .9001 |
| The same, K-FAC step without conjugate gradients | -; .9310 | -; .9689 | -; .8959 |
| No momentum | 18; .9342 | 22; .9712 | -; .8978 |
| No damping gain | 20; .9345 | 18; .9731 | 10; .9001 |
| No basis functions | 22; .9342 | 28; .9709 | -; .8969 |
| No heads | -; .9315 | 24; .9716 | -; .8948 |
| L1 penalty times 0.02 | -; .9162 | -; .9602 | 10; .9010 |
| No larger penalty on columns with small weights | 18; .9343 | 20; .9717 | 10; .8997 |
| No dropout or input noise | -; .9301 | 22; .9715 | -; .8927 |

It failed with a nonlinear Bregman surrogate (unstable in 14 of 14 settings on flights), and gained
nothing from gated units or a second layer. It overfitted tables with under 2,000 fraud rows, and lost
0.03 when the coordinator's rows covered a quarter of the flights' year.

## Method from here on

The production engine, with the members merged into 16 shards and screening off. Numbers are the report
AUC minus the frozen pooled reference (moved to the report rows), **in units of 0.0001**, from one to
three seeds. Differences under 10 are noise; under 100 on loans and caravan. Every table of
docs/quality.md was looked at during tuning, so none is blind.

Four two-level Hadamard designs of 32 runs each gave every constant's own effect. Some of them, as the
change for the stated factor:

| Factor | regional-1000 | mixed-1000 | flights | voters | loans |
|---|---|---|---|---|---|
| Units x1.4 (from 48) | +10 | +3 | +6 | | |
| Head size x1.35 (from 12) | +12 | +11 | +9 | | |
| Iterations x1.4 (from 6) | +7 | +10 | 0 | | |
| Curvature rows x1.4 (from 4,096) | +5 | 0 | -4 | | |
| Candidate rows x1.5 (from 16,384) | -4 | -2 | -3 | | |
| Kronecker damping x1.6 | +2 | -1 | +2 | | |
| Trust region x1.3 | -3 | -1 | +1 | | |
| Average decay +0.1 | -1 | +1 | +3 | | |
| Ramp x1.3 (from 11; a later design) | -12 | | -1 | -12 | +14 |
| Input L1 x1.3 | +7 | | -1 | +17 | -7 |
| L1 saturation x1.8 | +5 | | 0 | +15 | +21 |
| Hidden L1 x2 | +2 | | -2 | +6 | -40 |
| L2 x3 | +2 | | -2 | +22 | +115 |
| Target curvature ratio x1.3 | +2 | | +2 | -9 | -83 |

Heads and iterations are worth more than units and rows. So the network went from 96 units and 25
outputs (22,600 parameters on mixed) to 40 and 45 (16,000), and the solver from 6 iterations on 6,144
rows to 10 on 4,096. The curvature uses the pool's histograms, which are one round old, so that it can be
computed while members work.

## Changes, each alone

| Change | Effect |
|---|---|
| L1 in proportion to each input's root mean square | flights +15, searches +19, birds +11, regional-1000 +5, network-100 -5 |
| A negative head of 4 outputs (with heads of 18) | regional-1000 +11, mixed-1000 -15, flights -10. Kept, because regional-1000 is the slowest preset |
| Continuous noise x1.4 | searches -98, birds -17, flights -14: it blurs the basis functions. Reduced to 0.6 times |
| Half the damping | regional-1000 +13, flights -9. So the damping falls as `1 / N` |
| Momentum 0.88 for 0.8, with half the uncovered damping | regional-1000 +13, others -4 to -7 |
| L1 times `(total input moment / 55)^0.8`, with less dropout on small tables and four times the L1 on the linear output | 124 of the wide table's columns +340, ledger-40 +120, voters +39, loans +160, birds -29, flights -14 |
| L1 times the root of a weight's relative curvature, with half the smoothing | Wide +41, caravan +250, birds -84. The exponent is 0.3 |
| 40,000 legitimate rows per round for 64,000 | -3 to -5; not adopted |

Tables wanted opposite changes of the L1 penalty, and no constant served them all. The ones that wanted
more were the wide ones, measured by the sum of the inputs' second moments. The wide table is bistable:
it has -430 with the prototype's penalty, -131 with 1.7 times and -64 with 2.9 times as much.

## Rows that the coordinator lacks

Where the reference has no rows, `G` is 0 and only the small identity damping limits the step. Members
cannot send curvature, but their class gradients are first moments of the same score gradients. The
squared difference from the reference's class gradients, smoothed to rank 1 per matrix, is added to
the diagonal. It needs no message and no state, and acts in the first round.

| Reference rows, about 20 rounds | Without | With (factor 15) |
|---|---|---|
| All: flights; mixed-1000 | +44; +13 | +42; +11 |
| The first quarter of the flights' year | -406 | -73 |
| The lowest quartile of one column: flights; mixed-1000 | -423; -521 | +19; -24 |

Factors of 3 and 40 were each much worse than 10 on one case; it is 12. Unsmoothed squares gave -135 on
mixed. Putting the term into the preconditioner gained nothing. The first quarter still costs about 0.01
against a full reference; that reference is also a quarter of the size, and it validates on one season.

## Other models

The basis network's constants gave a 64-64 ReLU network -43, -102 and -37 on flights, mixed-1000 and
regional-300. SOAP had -4, -14 and +22 after 200 rounds. With no L1 on hidden layers, more L2, damping and
noise, and 56-80 rounds, Gauss-Newton reached +13, -35 and +13 (the last with a quarter of the L2, which is the default).
Their L2 penalty falls as `1 / N`: with the basis network's `N^-1.5`, a job with 40 fraud rows stayed at an AUC of 0.63.
Keeping SOAP would have cost a second schedule, state and screening study for about 0.002 on a model
that is no longer the default, so it was removed. It is in commit 89c556e.

A PyTorch module supplies `J v` by a finite difference, and its Kronecker factors from backward passes
with random signs. Both need only what every module supports. Only one seed of the example was measured,
before the last L2 change: +14 on flights, -3 on regional-300 and -52 on crashes.

## Failures and wrong guesses

- Starting conjugate gradients from the previous step, with or without deflation: +1 to +4 for an
  extra product. Six more iterations gave +10.
- Adapting the penalty to the validation AUC's derivative along the penalty's direction: -6 on average.
  With 36-1,260 validation fraud rows the signal was about one standard error, and it raised the penalty
  on ledger-40, where the gain comes from a pattern that is not found yet.
- A quarter of the L1 on the linear output changed nothing. It was already far below the gradient's noise.
- Eight heads of 5: flights +18, mixed-1000 -56. One head of 40: -26 and +10. Mixed sizes: no gain.
- Adding 0.3 or 0.7 times a fresh initialization to a warm start, or repeating part of the ramp. On five
  days of the cards preset, the plain warm start had .9426 in 13 rounds, the variants .9410-.9425 in
  15-19, and cold starts .9394 in 28.

Not built: four steps on the reference rows before the first round. A trial on mixed-12 saved about
four rounds.

## What the final runs showed

- Tuning with screening off hid a fault: with under 200 reference fraud rows, screening cost honest jobs
  0.02 on birds and 0.045 on caravan. It was fixed in the screen, and the grid was repeated.
- regional-1000 needs 20 rounds, and 21 at worst; the tuning runs had suggested 17-19.
- 18 of the 20 other tables were within 0.002 of the pooled network before members added noise to small
  classes, and 17 after: voters moved from -0.0015 to -0.0024.
- The wide table ends at .719, where the true log-odds give .747. Raising the limit of the width factor from 4
  to 12 gave .728 on two seeds. It came after the final grid, and was not adopted.
- A small job under shared hostile noise loses about 0.005, from 0.002 to 0.008 by seed, with the constants
  from before the width factor. Three nearby settings lost 0.005-0.009 on average, so no constant was chosen for it.
- The corrections of stale scores still work with the larger steps (`benchmarks.quality.stale_tables`, flights, one
  seed). The tables' relative error is 7.7% with none, 1.9% with drift mapping alone, 3.1% with class rescaling
  alone, 2.1% with age weighting alone, and 1.4% with all. Under SOAP, mixed-300 had 5.6%, 1.8%, 2.1%, 3.5% and 1.1%.
