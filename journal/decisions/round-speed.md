# The time of a round, and of a job's start

With the Gauss-Newton engine and masking, but no tuning (`707344e`), mixed-1000 took 335-414 ms a round,
3.2-4.9 s to the first commit and 7.1-10.5 s to the target. The goal was 4 s. The result is 250 ms, 2.1 s and
5.0 s. In between, a retuned optimizer added about 30 ms a round. Wall times are from idle 32-vCPU AMD EPYC
(family 25) virtual machines. One commit's round varies by about 10% between runs, so smaller gains below
are read from the phase that a change affects, often from one to three runs.

## Roofline

1,000 members, 16,000 parameters, about 120,000 rows a round. A busy vCPU is assumed to give 40 GFLOP/s
(60 beside idle ones), 2 GB/s of TLS, 4 of AES and 1.5 of SHA-256. It was estimated after the first timing.

| Work | Amount | Ideal CPU, ms | Ideal path, ms | Measured path, ms |
|---|---|---|---|---|
| Member gradients | 7.7 GFLOP | 190 | | |
| Transport, both ends | 140 MB | 140 | | |
| Masks at the members and the helper; three digests | 105 MB each | 260 | | |
| Products of both shares, in float64 | 1.7 GFLOP | 85 | 21 for these four | `prepare`, `collect`: 137 |
| Curvature, reference gradients and vectors | 2.3 GFLOP | 55 | hidden | in `prepare` |
| Screening and opening | two replica round trips | 5 | 2 | `decide`, `sum`: 27 |
| Conjugate gradients, on three cores | 2.6 GFLOP | 44 | 15 | `step`: 39 |
| Held-out scores, beside validation | 3.8 GFLOP | 90 | 6 | `evaluate`, `snapshot`: 25 |
| Replication and fsync | 0.7 MB to each of 3 disks | 3 | 3 | `parent_commit`: 16 |
| Total | | 870 | 47 | 250 |

**The round is five times its roofline, not two.** The members' phase alone takes 105 ms on all cores. An
update is a few hundred NumPy calls on cold caches: `sgemm` is 5% of a member process, and the interpreter
38%. Reading the files takes 33 CPU-seconds, of which Parquet decoding is 44% and the data checks 20%.
Fraud rows are in every page, so no page can be skipped. With the 0.35 s that fitting the spec takes, the
first commit cannot be much earlier than 1.5 s.

## Changes

| Change | Effect | Cost elsewhere |
|---|---|---|
| Announce a job once its spec is fitted, so that members read during encoding and upload | First commit 3.6 to 2.4 s; its `collect` 1.04 to 0.12 s | A failed submission makes members read, and keep the rows for up to 5 minutes. Only the same submission may use them. |
| Prepare the next round during replication, and run the curvature products on three threads | `prepare` 180 to 130 ms; `step` 66 to 50 | The helper gets vectors before their base version commits. `parent_commit` rose by about 3 ms. |
| Add a share to the sum with its previous weight while it is in the cache, and correct only changed weights | `sum` 22 to 12 ms | None: the sum is the same modulo 2**32 |
| Compute the products in tiles | 47 to 36 µs per share | |
| Fewer array passes per member; simulated members write their records when their process is idle | Last update at 101 instead of 126 ms | |
| A simulator process receives all its messages before it computes | Last update at 97 instead of 108 ms | Only the simulator gains |
| Validate, and compute metrics, beside held-out scoring and the snapshot | About 6 ms for the metrics. The retuning hid validation's gain. | A rejected step is scored twice |
| Reference gradients in the workers; the preconditioner after the vectors | `prepare` 148 to 113 ms | 5 MB a round over Unix sockets |
| Four threads, not 32, for the held-out table | Encoded at 0.78 instead of 1.1 s; first commit 0.1 s earlier | |
| Fewer, larger operations in a curvature product | `step` 44 to 42 ms | |
| Keep whitened vectors in the eigenbasis | Half of the whitening's FLOPs; no gain in wall time was measured | |

None changes a formula or a distribution, so AUC, the margin and privacy were not measured again for them.
The new message order exposed an old stall in the deterministic simulator: a late copy of an older update
displaced the held one, which then never got its receipt.

## What failed

**Six threads for all of the leader's array work** made a round 460-650 ms instead of 345. NumPy releases
the GIL in nearly every call, and each contended handover costs a wake-up. Alone, in ms:

| | One thread | Six, 512 rows a block | Three, 1,024 rows | The same, pinned | Four BLAS threads, one block |
|---|---|---|---|---|---|
| `prepare_round` | 94 | 171 | 112 | 79 | 100 |
| `apply_step` | 54 | 71 | 42 | 30 | 37 |

No gain was measured from `nice` 5 or 19 for the members, 16 to 24 workers, 24 or 32 member processes,
glibc's trim thresholds, jemalloc in Arrow, or groups of 1, 6 or 25 members per stage. `prepare` keeps ending
with the last member, probably because the leader's thread runs at a third of its speed until then.

## Not built

- **Steps on the reference rows before the first round.** Four of them saved about four rounds on mixed-12
  (AUC 0.930 at round 8, not 12), and ended at 0.9318 and 0.9346 against 0.9341 and 0.9327. It is the largest
  known gain, but needs the quality and attack grids again, and a cheaper step.
- **Fewer iterations or curvature rows.** regional-1000 already needs 19 of the 20 rounds that it may take.
- **Leaving small members out of prompt rounds.** It would raise the hostile share of those rounds.

## Against earlier commits

| Seconds to target; whole job | Now | `89c556e` | `27da060` |
|---|---|---|---|
| mixed-1000 | 5.0; 8.9 | 11.5; 17.9 (2.3 and 2.0 times) | 12.5, 17.9, once missed; 17.0 (3.6 and 1.9 times) |
| mixed-300 | 3.6; 6.9 | 6.1; 12.1 (1.7 and 1.8 times) | 7.6; 10.7 (2.1 and 1.6 times) |

Three of the six new runs alternated with each. Those beside `27da060`, and the Flower, failover and
3,000-member runs, were of `39048d0`; the others of `39d294c`. Flower's copy of the engine has its own process,
the same threads and the same overlap. With 100 sampled clients it missed the target, and with 200 it took 8.7-8.9 s.

mixed-3000 has no frozen reference. An unfinished search of 25 trials reached 0.9312, so mixed-1000's
reference of 0.9339 is probably too strict for it. A repetition beside other work measured nothing useful:
mixed-1000 took 7.9-10.4 s to its target, and each mixed-3000 simulation was stopped after 65 s.

## The round of 0.1.0

All wall times are from `fedauc simulate` on a 32-vCPU AMD EPYC (family 25) virtual machine that ran
nothing else, three runs each, with `benchmarks/speed/round_timeline.py`. The machine has neighbours: one
commit's median round ranged from 64 to 92 ms. Differences under about 5 ms are noise.

### Roofline

1,000 members, 7,745 parameters, 44,000 rows a round. The estimates assume 40 GFLOP/s and 2 GB/s of
TLS per vCPU. This table was written after the first profile, not before it.

| Work | Amount | Ideal CPU | Measured CPU | Measured critical path |
|---|---|---|---|---|
| Transport, both ends | 44 MB, 2,000 messages | 70 ms | about 330 ms | in `collect` |
| Member gradients | 2.0 GFLOP | 50 ms | about 330 ms | in `collect` |
| Admission and screening statistics | 1,200 class gradients, 2.2 GFLOP | 55 ms | about 190 ms | `collect`: 38 ms with the two rows above |
| Screening decision | 1,000 summaries | 1 ms | 6 ms | `decide`: 6 ms |
| Weighted sum and optimizer | 19 MB read | 5 ms | about 15 ms | `sum` and `step`: 3 ms |
| Held-out scoring, beside the pool and the tables | 3.2 GFLOP | 80 ms | about 90 ms | `snapshot` and `evaluate`: 8 ms |
| Metrics | a sort of 210,000 scores | 1.5 ms | 3 ms | `metrics`: 3 ms |
| Replication and fsync | about 0.5 MB to each of 3 disks | 3 ms | about 15 ms | `parent_commit`: 7 ms |
| Total | | 0.27 s | 1.0 s | 67 ms |

The measured totals are 568 ms in member processes and 429 ms in workers. Their split into rows applies
the shares of a sampling profile from another machine, so it is approximate. With perfect use of 32
vCPUs the ideal path is about 14 ms: 8 ms for the parallel rows and 6 ms for the serial ones. The
measured round is about five times that.

The gap is the interpreter, not arithmetic. `sgemm` is 7% of a member process and 16% of a worker. A
small member's update takes about 60 NumPy calls: 0.1 ms in a loop, and two to three times that
between two TLS records, when the caches are cold. No single line is above 12% of any profile.

### What was tried

| Change, alone | Median round before | After | Kept |
|---|---|---|---|
| Workers and member processes: 12+24 against 16+24, 24+24, 16+16 and 32+32 | 64-69 (two quiet runs) | 65-75 | No. `collect` is bound by total CPU. |
| Raise glibc's mmap and trim thresholds | 64.3, 68.8, 91.5 | 64.4, 69.2, 94.9 | No |
| Summarize updates in batches of 16 | 70.3, 73.6, 76.8 | 69.4, 74.2, 77.8 | Yes, but no gain was measured. Batches already formed under load. |
| Balance member processes by batch rows, not file size | 80.9, 81.4, 82.1 | 82.5, 89.0, 98.6, on a busier host | Yes: it equalizes the computed load. No gain was measured. |
| 16-bit screening state and a faster screen | about 81 | 66.3, 66.5, 68.6 | Yes. Other commits lie between these runs. |
| 16-bit broadcast weights, gradients left in their payloads, fewer calls per member | 66.3, 66.5, 68.6 | 66.2, 68.2, 69.8 | Yes, for the bytes: 58 to 44 KB per member and round |
| 48 member processes instead of 24, at 300 members | 47.3, 48.7, 50.5 | 42.9, 44.6, 46.0 | Partly: the default is 5/4 of the cores. No gain at 1,000. |
| `SCHED_BATCH`, or pinning to cores (`experiments/scheduling.py`) | 74.2 | 74.2-91.1 | No |
| Stop waiting for the last 3% of prompt members; 25 machines, 30-80 ms round trips | 476 | 265 | Yes |

**Wrong guesses.** Page faults, tiny batches and the scheduler each looked like the reason why a
member costs three times more inside the simulation than in a loop. None was. The one large gain came
from a real network: about 1% of messages need a TCP loss probe, so at 1,000 members every round paid
the whole straggler timeout.

### Not built

- **Replicating the snapshot while the held-out table is scored,** with a second small record for the
  metrics. The phases above bound the gain at about 5 ms of 67. It would make a version two log
  entries, which every reader of the log would have to handle.
- **Sampling members by class share.** It makes Flower three times faster
  ([flower-comparison.md](flower-comparison.md)), and would cut `collect` here too. But a round would
  then commit on a tenth of the members, against the quorum promise.
- **Overlapping rounds,** with half of the members one version behind. It could use the 29 ms in which
  members are idle, but halves each version's participation.
