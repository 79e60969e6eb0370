# The leader's serial step, and the members' gradients

## Problem

Worker hosts divide the ingest of a round, but not the leader's step. How far is that step from its limit?

## Roofline

`python -m benchmarks.speed.round_cpu`, on a shared machine whose cores multiply large float32 matrices at
70 GFLOP/s. CPU milliseconds per round of mixed-1000, with 16,000 weights, before the tail loss:

| Work | GFLOP in products | Limit | Measured | On the critical path |
|---|---|---|---|---|
| Step: ten curvature products on 4,096 rows | 2.6 | 37 | 57, on three threads | Yes |
| Snapshot: validation of about 10,000 rows, pool and tables | 0.3 | 5 | 13 | Beside the evaluation |
| Curvature | 1.1 | 16 | 26 | No: during the commit and the members' round trip |
| Reference gradients | 0.8 | 11 | 26, over all workers | No |
| Screening vectors and preconditioner | Mostly eigendecompositions | | 32 | No |
| All 1,000 members | 6.7 | 96 | 530 | 0.5 ms each |

The step's products run at 50-57 GFLOP/s, and bare products of their shapes at 53-67 in every memory order. Merging
both layers into one product of 85 columns gives 59-66. So only fewer operations can shorten the step much. On three
sites it takes 40 ms of a round of 750 ms.

A member's batch has about 60 rows. Its time goes to the fixed cost of array calls and to elementwise functions,
so it is 5.5 times the limit of its products, and a thousandth of such a round.

## Fewer or more operations per step

`experiments/step_cost.py`, mixed-1000, means of six seeds. The standard error of a round count is about half a round.

| Variant | Rounds to target | CPU ms per step |
|---|---|---|
| Before the tail loss: default | 13.8 | 59 |
| Six iterations | 16.5 | 41 |
| Only the output directions with 99.7% of the curvature | 14.2 | 54 |
| 8,192 rows from 20,480 candidates | 12.3 | 113 |
| With the tail loss: default | 14.3 | 66 |
| Sixteen iterations | 13.3 | 102 |
| 4,096 rows from 20,480 candidates, not 10,240 | 13.7 | 71 |
| 8,192 rows from 20,480 candidates | 12.8 | 126 |

A cheaper step loses: 18 ms less per round costs 2.7 rounds. The guess that most outputs are unused, so that their
curvature has a low rank, was wrong. Twice the rows would save about 5% of the time to target with rounds of 0.6 s,
and lose about as much on one machine (modelled, not timed). More candidates give half of that gain, and add work
only to the preparation, so that variant was taken.

## Wide tables

Each change by itself, on wide-1000 after the working set had reduced it to 15,000 weights:

| Change | Before | After |
|---|---|---|
| Reference tasks carry only the inputs in use: creating them, on the consensus loop | 15 ms | 9 ms |
| Input noise only for those inputs, per 512 rows | 722 µs | 310 µs |
| The trainer's state is compressed | 1,384 KB | 114 KB |
| The embedding is gathered without a buffer, per 512 rows (also narrow tables) | 14 µs | 6 µs |
| The reference rows are decoded once per job, not again for each epoch | 230 ms | 0 |

## Left

- A wide version's record still has 668 KB of weights, of which 93% are zeros: 11 ms a round at 1 Gbit/s.
- The held-out table of wide-1000 is 168 MB of float32, which is uploaded and replicated before round 1. Rounding
  it would save an estimated two thirds, but would move tied scores across an exported threshold.
