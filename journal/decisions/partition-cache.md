# Members prepare their partitions before the job

**Problem.** A bank holds 30 daily files, of which one is new and a few gain late labels. At aceec95 each job
decoded all of them, because fraud rows are spread over every row group. With 300 members and 37 million rows in
their windows, the first commit took 3.5-3.9 s on 32 cores, against 1.5-1.7 s for one day's files.

## What is kept

| Option | Outcome |
|---|---|
| Encoded rows | Would remove the remaining work too. But the spec changes with each held-out table, and a first job has none. Not built |
| A fixed-size sample per partition, reweighted in the job | Not a uniform sample, and every trainer would need row weights. Not built |
| Priorities from a hash of each row | Would also show which rows of a rewritten file are new. But copies of a row are then sampled together, and CSV would have to be parsed whole, which [costs 3.3 times as much](reading-files.md). Not built |
| **Raw cells with the lowest priorities of each class (kept)** | A priority depends on the file's path, checksum and row index. The job takes the lowest of all partitions, and reads a file again if its sample ends too early |

So the cached result is not merely distributed like that of a full read, it is the same array. A property test asserts
that after late labels, rewritten, added and deleted files, other specs and row limits, restarts and damaged cache files.

The price: the job's `seed` now only orders the sample, and an unchanged partition contributes the same legitimate rows
on each of its 30 days. Redrawing while idle would cost a full read per day; its effect was not measured.

Other choices:

- **Before the first job** a member knows neither its columns nor its row limits. It samples a quarter of its rows
  (1,536 to 393,216) with all columns, in memory only. Rows reach the disk once a job has pinned the columns.
- **A file is unchanged** if its inode, size and both timestamps are. Within 2 s of a write only the checksum counts,
  because a second write may get the same timestamps.
- **Memory only** would be simpler, and stays an option. The disk spares a restarted member the full read.

## Gains, each by itself

CPU ms per member, on a loaded machine, over every 10th member of mixed-1000 and every 25th of wide-1000. Single runs;
repeats differed by up to 20%.

| Step after the submission | mixed, aceec95 | Now | wide, aceec95 | Now |
|---|---|---|---|---|
| Read, check and encode, unprepared | 23.7 | 25.5 | 59.6 | 60.8 |
| The same, prepared | | 6.2 | | 21.5 |
| Pins and history, before the first update | 2.6 | 0.1 | 4.3 | 0.1 |
| Decoding the spec | 2 x 0.7 | 0.7 | 2 x 4.6 | 4.6 |
| Bytes of the spec | 2 x 25 KB | 13 KB | 2 x 307 KB | 128 KB |

- Pins and history are now written on a thread, during the first update.
- The spec was the surprise. It went to each member with the announcement and again with the first model: 613 MB for
  wide-1000, or 4.9 s of a 1 Gbit/s link. It is now compressed and sent once.
- A prepared member with 30 partitions takes 21 ms, against 5 ms with one: listing them, slicing them and comparing
  each with the held-out table.

Seconds to the first commit on an idle machine of 32 cores; three alternating runs of aceec95 and 1034172:

| Workload | aceec95 | 1034172 |
|---|---|---|
| 300 members, one day | 1.57, 1.51, 1.67 | 2.20, 2.05, 2.34 |
| 30 days, the new one written 15 s before the job | 3.48, 3.85, 3.88 | 2.24, 2.17, 2.40 |
| 30 days, the new one written right before the job | 3.63, 3.57, 4.13 | 2.03, 2.26, 2.61 |
| mixed-1000, prepared | | 2.34, 2.47, 2.49 |
| mixed-1000, unprepared | 3.94, 2.24, 2.29 | 3.00, 2.85, 2.87 |

**A wrong guess:** that removing 20 CPU-seconds of decoding would take 2 s off mixed-1000. It took 0.4 s, because
members already read while the client encodes and uploads the held-out table. The first row's loss of 0.6 s is not
theirs either. It is the same with 20 members, and lies in the client's split and table checks and in the leader's first step.

## What remains

Three quarters of a prepared wide member's time is encoding. Writing its 4.5 MB of inputs would take about 1 ms at
memory speed, so there is headroom, such as encoding each round's rows only when they are due. It was left: in
timelines of mixed-1000 and wide-1000, the members had finished before the job started.
