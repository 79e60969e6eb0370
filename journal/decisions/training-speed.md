# The cost of the learning code in one round

Thread CPU time in the in-process runner: mixed-1000, 7,745 parameters, full pool, screening on, one
AMD EPYC core of a shared machine. Medians of 25 rounds; the range is over three runs. The runner
evicts the caches between roles, so a dedicated process can be faster.

| Role | Budget for a 40 ms round | Measured | 99,000 parameters (one run, loaded machine) |
|---|---|---|---|
| `compute_update`, median member | 150 µs | 164-195 µs | 880 µs |
| `compute_update`, largest member | 5 ms | 3.8 ms | 40 ms |
| `decode` + `summarize`, per update | 40 µs | 70-88 µs, of which screening is 47-59 | 410 µs |
| `decide` | 2 ms | 3.7-4.8 ms, of which screening is 2.4-3.1 | 7.8 ms |
| `step` | 1.5 ms | 0.7-1.0 ms | 8.5 ms |
| `create_snapshot` | 3 ms | 4.6-5.4 ms, of which screening is 1.3-1.4 | 29 ms |
| Scoring 210,000 held-out rows, all shards | 34 ms (sgemm at 93 GFLOP/s) | 45-54 ms | 570 ms |
| `compute_metrics` | 1.5 ms | 1.9-2.3 ms (1.4 with a warm cache) | 2.5 ms |
| Snapshot | 500 KB | 683 KB | 6.5 MB |
| Broadcast + mean payload | 70 KB | 39 + 19 KB; the largest payload is 42 KB | 406 + 237 KB |

## Each change alone

| Change | Gain |
|---|---|
| Scoring: `max(x + b, 0)` as `max(x, -b) + b`, with the last term folded into the next bias | 82 ms to 60 ms |
| Pool: count int16 codes, then divide weights between grid points with one small product | 2.0 ms to 1.5 ms |
| Refresh each SOAP basis every second step | 1.3 ms to 0.7 ms |
| Optimizer state rounded to bfloat16 | 110 KB less per version |
| A payload omits an absent or withheld class | 40% fewer upload bytes: 1,203 of 2,000 gradients are present |
| At least 16 rows per batch in place of 32 | No change in AUC (.9349 against .9350, .9721 against .9717) |

**16-bit uploads.** bfloat16 halves each gradient, from 31 KB to 15.5 KB. Its rounding error averages
out over members: with 62 members the aggregate is within 1e-3 of all-pairs autodiff, which
`tests/training/test_gradient_oracles.py` checks. With a handful of members it can be about 2e-3.

**Compressed pool deltas.** A version stores only its new entries: 192 KB in place of 1 MB for the
whole pool. Zstandard level 1 would reduce that to 131 KB for 0.5 ms of the leader's time. That is 9%
of a snapshot, and costs more time than sending it on a local network. Rejected.

**A 16-bit broadcast** (commit 14adc7a, after the table above) saves 15 KB per member. The 1,000-member
AUCs stayed within their noise.

**What remains.** A small member spends most of its time in about 100 NumPy calls, not in
arithmetic; one forward pass for both classes might save a fifth. On the leader, the pool's
histograms (1.2-1.5 ms) and joining the summaries (0.8-1.0 ms) are the largest parts of this code.
