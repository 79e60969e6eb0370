# Rows with a sentinel in every column got the highest scores

## Problem

With -9 in all 20 columns of 6% of the rows, at the mean fraud rate, many versions had no recall at 1% false positives.
A trace of those rows' score, whose optimum is about 1, showed 1.4, 4.3, -6.4, 45, 23, -40. The damping gain rose above 800.

## Two causes

1. **The rows lost their curvature.** A score bin's curvature came from the pool, which is a round old and clamped at the top. Once the rows left the pool's range, their share of the curvature
   was 0, and the trust region, which has the same weights, ignored them. Their gradient stayed. This is how Newton's method diverges on a logistic loss.
2. **The linear prediction was wrong for them.** A step that predicted -0.8 moved them by +2.5, while a typical row's error was 0.13. Their inputs are all extreme, and
   the heads are convex. This starts the divergence.

## Options

Three tables, with two or three seeds each, and without the recall guard.

| Option | Jobs with a version under .01 recall |
|---|---|
| A floor on each bin's curvature, from the step rows' own curvature and gradient | 5 of 12, but no divergence |
| The floor, and a second solve that corrects the prediction's error, with 4 iterations | 4 of 12 |
| The same with 12 iterations | 2 of 12. The correction itself overshot, from 1.3 to 15 |
| A trust region on that error, alone | 3 of 9 |
| **The floor and that trust region,** with a limit of 0.03; of 0.07 | 0 of 15; 0 of 9 |
| The same, on legitimate rows only | 0 of 9. It needs labels, and gained nothing |

The first floor replaced the pool's weights, and its sampling noise changed every table. The final one subtracts two standard errors, and leaves the weights of the loss as they were.

## Cost

On mixed-40k, the mean final AUC of four or five seeds was .9392 without both changes, .9384 with a limit of 0.03, and .9387 with 0.07. Seeds range from .937 to .941.
The AUC at round 8 was .9320, .9314 and .9317, which is under half a round. Tolerating an error of 1 per row, with a limit of 0.01, was worse: .9378.
Five public tables and `bank_pilot` changed by 0 to +.002, with the limit of 0.03 and twice the floor.

## Tests

`tests/training/quality/test_weak_signals.py` and `tests/algorithms/test_curvature.py`.
