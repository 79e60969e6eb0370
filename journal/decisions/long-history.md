# A long history, and a full disk

**Question.** The log is never compacted. Does anything else grow with it?

**Method.** `benchmarks/speed/long_history.py` on an 8-core virtual machine: three replica processes with two
workers each, the default model, and jobs of 160 rounds. It uses only 4 members and small batches, so a
version takes 15 ms and 340 KiB. A version of 1,000 members is about twice that size.

| | First run | After the changes in [restart-gap.md](restart-gap.md) |
|---|---|---|
| Leader's main process at 2,000, 4,000 and 20,000 versions, MiB | 167, 173, 174 | 161, 166, 166 |
| Its two workers, MiB | 158, 158, 158 | 141, 141, 142 |
| A follower's main process, MiB | 153, 157, 158 | 147, 150, 149 |
| Restart of a follower at 2,000 and 20,000 versions, s | 3.3, 3.0 | 1.0, 1.3 |
| Restart of all replicas at 22,000 versions, until ten more commits, s | 3.9 | 1.4 |
| Catch-up of a wiped follower with 0.7-0.8 and 6.7-6.8 GiB, s | 5.7, 37.4 | 3.7, 32.2 |
| Commits during the long catch-up, and their longest gap | 1,501; 0.25 s | 1,108; 0.20 s |

Nothing depended on the history: a restart is almost all imports, and the checkpoint leaves at most 256
entries to replay. Memory does rise over the first few hundred versions, while the 32 MiB entry cache and
the 512 summaries fill, so a run with `--versions 400` fails the benchmark's 10% limit. The state keeps one
small record per job, which 125 jobs did not make visible.

The page cache was warm in every run. Memory is resident set size, so the workers' shared pages count twice.

**A full disk** (`benchmarks/faults/full_disk.py`, on a 2 GiB tmpfs) stopped the replica with the right message at
once. Two things were wrong. A start on the still full disk said only `[Errno 28] No space left on device`,
with no path. And, seen in the code, a failed checkpoint write would have stopped the replica in the same
way, although the checkpoint is only a cache; it is now a warning.

**Figures with the 64-64 network.**

| Length of the history | 2,000 versions, 0.8 GiB | 20,000 versions, 6.8 GiB |
|---|---|---|
| Resident memory of the leader's main process, and of its two workers | 157 MiB, 134 MiB | 162 MiB, 135 MiB |
| Restart of a follower, until it has caught up | 1.3 s | 1.3 s |
| Catch-up of a wiped follower, while commits continue | 4.5 s | 27 s |
| `fedauc export` of an old version | | 0.7 s |

This is one run of `benchmarks/speed/long_history.py` on a 32-core virtual machine, with 4 members and a warm
page cache.

In three runs of `benchmarks/faults/full_disk.py`, the longest commit gap was 0.03 s if the full disk was a
follower's, and 0.65 s if it was the leader's.
