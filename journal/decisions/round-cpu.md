# The CPU time of a round

**Problem.** On one machine of 32 vCPUs, a round of mixed-1000 took 302 ms, against 240 ms in 0.2.0. No link limits it there.
`benchmarks/speed/process_cpu.py` showed 4.5 to 5.4 CPU-seconds per round, so collection could not take less than 150 ms.

Wall times below are from an otherwise idle AMD EPYC (family 25) virtual machine, in alternating runs. Its speed drifts by 10-20%
within minutes, so a gain is read from the phase that a change affects.

## Roofline

One update of mixed-1000 has on average 104 rows, 1.65 classes and 16,000 weights per class. The limits assume a whole core:
60 GFLOP/s, 3.6 GB/s of AES, 1.6 GB/s of SHA-256, 2 GB/s of TLS, and 2 µs per array pass. The measured columns are from a
CPU-time sampler in every process of two jobs on a loaded machine, where a vCPU has about 60% of that speed.

| CPU ms per round, or µs per update | Limit | Before | After |
|---|---|---|---|
| Member: batch, noise, forward and backward pass (7.1 MFLOP) | 160 | 1,060 | 700 |
| Member: hard negatives, averaged over a job of 24 rounds | 40 | 170 | 125 |
| Member: rounding, masks and packing (106 KB of AES, 40 passes) | 110 | 280 | 240 |
| Member: its record of sent updates, and the simulator's history | 85 | 160 | 140 |
| Member: transport and event loop (86 KB) | 45 | 750 | 615 |
| Workers: both shares' products and sums (1.8 MFLOP in float64) | 130 | 380 | 305 |
| Workers: held-out scores, reference gradients, and afterwards candidates | 70 | 160 | 155 |
| Workers: transport, event loop, admission and receipts | 70 | 1,005 | 850 |
| Total | 710 | 3,965 | 3,130 |

Rows that no change touched fell by 13%, with the machine's load. So only the first two rows show a clear gain.

**The round is still about four times its limit.** The interpreter is 39% of a member process and 45% of a worker, and BLAS is 8% and
10%. A member's gradient takes twice as long between other members' messages as in a loop. No line has more than 6% of the samples.

## Changes

| Change | Its own gain | Cost elsewhere |
|---|---|---|
| Both classes of an update share forward passes. With it: the generator jumps by a secret distance instead of being seeded again, and the next row's changes | 1,000 updates: 566, 524, 507 to 438, 406, 392 ms, interleaved in one process | A seeded job draws its noise in another order. Lookup and PyTorch models run the backward pass of a shared block twice |
| Fewer calls in the heads, array constants, `take` for narrow row-major rows, no derivative when only scoring | Scoring 20,480 rows: 18.6 to 15.5 ms (row-major: 17.9 to 16.4), bit for bit the same | None |
| Hard negatives by binary search in a stored cumulative sum | A refinement round's extra cost: about 220 to 150 ms | 8 bytes per legitimate row |
| The three above together | The last update leaves at 107-115 ms, not 126-138 (one disturbed run: 146) | |
| Shares times vectors in one product, without tiles | 2, 6 and 16 terms: 213, 341, 446 to 146, 219, 370 µs | 16 terms as float64: 2 MB |
| Workers score the curvature's candidate rows during the commit | `prepare` 137, 138, 121 to 102, 92, 101 ms; with `collect`, 180, 185, 161 to 151, 140, 149; round 299, 297, 254 to 281, 235, 233 | The leader's workers together hold a decoded copy of the reference rows: 23 MB. With under four workers, the leader still scores them |

Workers can check no update before the leader has the screening vectors. Its one thread needed about 80 ms for them, and 130 with the
tail loss, at a third of its speed while the members ran. So the workers' products followed the last update, instead of overlapping the others.

The new order of the noise failed two seeded tests. Over 12 seeds, they failed in 3 and 2 before the change, and in 5 and 5 after it. The
second one's mean loss was 0.0031 and 0.0037, with standard errors of 0.0006. Both now judge several seeds.

## What failed

**Threads for the leader's preparation and scoring, again** (`experiments/leader_threads.patch`). I expected pinned threads and large blocks
to avoid the cost of handing over the GIL that [round-speed.md](round-speed.md) found. They did not, and they also delayed the log's thread.
Cells are the fastest of three runs, in ms. The last three rows include the members' gains above.

| | `prepare` | `step` | `evaluate`, `snapshot` | `parent_commit` | Round |
|---|---|---|---|---|---|
| Threads only in the step | 139 | 39 | 24 | 15 | 280 |
| Three threads everywhere | 130 | 40 | 33 | 22 | 302 |
| Six | 197 | 51 | 47 | 22 | 395 |
| Six, with 20 workers and 30 member processes | 164 | 50 | 49 | 29 | 388 |

| Other attempt | Result |
|---|---|
| Unpacking 20-bit values through a strided view | No clear gain: 13 µs against 14-16. Masking is 25 array passes of 2 µs, and NumPy cannot fuse them |
| Balancing the simulator's processes with the measured fixed cost of a member (600 rows, not 150) | The computed load of the busiest falls by 1% |

**A wrong guess.** Hard negatives were thought to be the regression since 0.2.0. At the members they are 4% of a round's CPU time, mostly
in the round in which all rows are scored, which takes 110 ms longer. Messages and event loops are 44%. By the code, credit reports made an update take about six TLS writes instead of two.

## Not built

- **One forward pass for all members of a simulator process.** It would remove most of the gradients' cost, and no deployment would gain.
- **Masks and noise computed ahead, while the leader steps.** At most 7 ms a round, and on separate machines 0.2 ms.
- **Validation in the workers.** It runs beside the held-out scoring, so it would gain about 5 ms.

## Result

At 6c3ccd6, which also has fewer credit reports and fewer rounds, five runs alternated with 0.2.0. A round took 270 ms (246-273) against
242 (231-259), the target 4.5 s against 5.0, and the whole job 8.9 s against 8.2. The goals of 3.5 s and 7 s are missed. The first commit
takes 2.5 s, so the next eight rounds would have to take 125 ms each, and the serial phases alone take 100.
