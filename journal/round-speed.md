# The time of a round

All wall times are from `fedauc simulate` on a 32-vCPU AMD EPYC (family 25) virtual machine that ran
nothing else, three runs each, with `benchmarks/speed/round_timeline.py`. The machine has neighbours: one
commit's median round ranged from 64 to 92 ms. Differences under about 5 ms are noise.

## Roofline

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

## What was tried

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

## Not built

- **Replicating the snapshot while the held-out table is scored,** with a second small record for the
  metrics. The phases above bound the gain at about 5 ms of 67. It would make a version two log
  entries, which every reader of the log would have to handle.
- **Sampling members by class share.** It makes Flower three times faster
  ([flower-comparison.md](flower-comparison.md)), and would cut `collect` here too. But a round would
  then commit on a tenth of the members, against the quorum promise.
- **Overlapping rounds,** with half of the members one version behind. It could use the 29 ms in which
  members are idle, but halves each version's participation.
