# Scoring with rules: ONNX, reasons and single rows

All times are from a shared machine with a load of 15 to 77 on 32 cores, one run each, on card_window's 70 columns. They rank the options, and are no claim.

## Problem
A boosted model has thousands of conjunctive rules over 256 bins per column. ONNX must score one row in under 1 ms, of which the
preprocessing and the network took 0.5 ms, and a value on an edge must have the bin that it has in `predict`.

## The graph
A synthetic graph had 20,000 rules of four conditions, over 90 columns. The time is the median for one row, of the rules alone.

| Option | Time | Size | Other |
|---|---|---|---|
| `TreeEnsembleRegressor`, one chain per rule | 304 µs | 4.7 MB | This had only thresholds. A set of bins needs a node per value, or a precomputed feature per set |
| One bitset of rules per column and bin, as in QuickScorer | 219 µs | 63 MB | The size is columns times rules |
| A truth table of the distinct conditions, then `Gather` by depth | 473 µs | 4.4 MB | |
| **The same with `GatherElements`** | 171 µs | 4.4 MB | Intervals and sets are one case |

The guess was that bitsets would win by far. Their table does not fit the cache, and ONNX has no reduction with AND.

The chosen graph needs about 100 KB per row, so a `Scan` takes one row at a time. That costs large batches: per row, they took
57 µs without rules, 147 µs with 5,000 and 395 µs with 20,000. A second graph for blocks of rows was not built. Those rules were
random, so nearly all conditions were distinct. One row took 0.53 ms with 5,000 rules, and 0.86 ms with 20,000.

## Exact bins
Rules compare encoded inputs, so the graph must encode them bit for bit. It did not: at a last knot, `predict` interpolated within the
last segment, and the graph returned the knot's output. Near 0, float32 keeps that float64 error. In a test of 300 features, 145 values differed.
`predict` now returns the output too. The first version of that test compared scores, and passed without the fix; it now compares the inputs.

The first rules could also test the network's score. That score differs by about 2e-7 between runtimes, so such a bin could not be exact. The
stage no longer uses that column, and its support is removed.

## Reasons
An effect is the fall of the whole score when one feature takes its typical value. Scoring each row again per feature would cost 70 scorings, and was
not built. Only a rule that fails for at most one feature can change, and one pass over the bitsets finds those.

The network's part had scored all rows again for each lookup column. Those weights are additive, so their effect is a difference of two weights.
With that, and with several columns per matrix product, three reasons fell from 177 µs to 67 µs per row, and from 8.3 ms to about 3 ms for one row.

## One row in `Predictor`
| Step | Median, without rules |
|---|---|
| Before | 13.8 ms |
| No column statistics or threads for under eight rows, and one `Encoder` per model | 3.1 ms |
| Also no dictionary encoding for one row | 2.8 ms, within the noise; removed |

With 5,000 rules, the fastest of 300 calls took 1.8 ms, and 3.1 ms with three reasons. The goal of 1 ms is missed. Most of the rest is
about ten Arrow and NumPy calls per column, and avoiding them needs a second implementation of the encoding. [That was built later](command-times.md#one-row).

## A trained model
A job on card_window gave 4,155 rules with 10,729 conditions. The load was about 70.

| | The network alone | With the rules |
|---|---|---|
| ONNX, one row, median | 0.60 ms | 0.61 ms |
| ONNX, 20,000 rows, per row | 42 µs | 100 µs |
| `predict` of 1,030,000 rows, wall time; CPU time | 6.1 and 8.6 s; 11 and 16 s | 8.1 and 10.1 s; 21 and 26 s |

Each forked scorer first loaded Numba itself, which gave 11.8 s and 32 s. The parent now loads it before the fork.
The graph and `predict` differed by at most 1e-6 on those 20,000 rows.
A later run, at a load of 50, had medians of 0.32 ms without and 0.82 ms with the rules, so the machine's noise exceeds their cost.
