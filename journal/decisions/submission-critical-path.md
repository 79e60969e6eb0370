# The critical path of a submission

**Problem.** On three real sites, submitting `card_window` took 5.7 s, and 7.9 s with a promoted model (c61e260f; the goal is 5 s). The client used about
one core. The first round then waited 2 to 2.5 s for the largest member's load. [job-start.md](job-start.md) has the earlier work.

## Dependencies and the limit

```text
imports, connection, promoted model ─ read ─ fit ─ split ─┬ reference chunks ─ the leader's initial steps ─┬ SubmitJob ─┬ first round
                                                          ├ report chunks ─ the baselines' scores ─────────┘            │
                                                          └ report filter ─ announcement ─ the members' load ───────────┘
```

The client needs 3.7 CPU seconds for a cold job, and 5.7 for a warm one whose parent has 28,000 rules. Eight cores would need 0.5 and 0.7 s. But
only long calls run in parallel: the rules' loop, the network's products, compression, and Arrow's decoding. The others take about 100 µs each, and a
thread that waits for the GIL needs about as long to wake. So the practical limit is the sum of the short calls, with about 1.7 threads.

## Results

c61e260f against the same commit with only this work, three alternating runs on an idle machine of 32 cores. Cells are seconds, as median (range).
Each request had the same digest on both sides, and each member the same rows.

| | Before | After |
|---|---|---|
| **The client alone**, on 8 cores, without imports, against a stub leader | | |
| Cold: reference rows sent | 3.6 (3.3-4.0) | 1.6 (1.5-1.7) |
| Cold: announcement | 3.9 (3.7-4.3) | 1.9 (1.8-2.0) |
| Cold: request | 4.1 (3.8-4.6) | 2.2 (2.1-2.3) |
| Warm with `id_column` and 28,000 rules: announcement | 2.2 (2.0-2.4) | 1.1 (1.0-1.2) |
| The same: request | 6.0 (5.5-6.9) | 2.5 (2.4-2.6); on 2 cores 3.0 (3.0-3.2) |
| **300 members on simulated sites**, with `id_column`; the promoted model has no rules | | |
| Cold: job started | 7.0 (6.4-9.9) | 5.1 (5.1-6.0) |
| Cold: first commit | 10.6 (9.8-14.3), with 298 members | 8.3 (8.2-9.5), with all 300 |
| Warm: job started | 6.2 (5.7-6.9) | 3.9 (3.9-4.0) |
| Warm: first commit | 8.6 (8.2-9.7) | 6.2 (6.2-6.6) |
| Warm: `fedauc job submit --no-wait` exits | 7.5 (7.0-8.4) | 5.2 (4.9-5.5) |
| **After the first two commits only** | | |
| `instant_scams` on loopback: first commit | 6.6 (6.5-8.1) | 5.3 (5.1-5.6) |
| A member of 921,000 rows on 8 cores: its first job | 4.0 (4.0-4.1) | 2.2 (2.1-2.4) |
| The same: a later job | 2.0 (1.9-2.0) | 1.2 (1.1-1.4) |

The rows with members are from `benchmarks.speed.job_start` and its `TimedCluster`. There the client shares the machine with them. 0.5.0 had needed 5.2 s
for `instant_scams`, in another benchmark. A small member's load took 19 CPU ms there, and 27 after the first commit here, of which about 5 hash its trained rows.

## Each change

These are single runs on a busy machine, partly under the profiler. They rank the changes.

| Change | Its own gain |
|---|---|
| Texts are matched, hashed and counted in arrays. Words skip the number parser, and a plain spelling needs no group | A cold request: 7.0 to 3.7 CPU s. A large member's row hashes: 2.7 to 0.6 s |
| A cached Numba loop loads without the compiler's registries | 0.67 to 0.15 CPU s, in every process that scores rules |
| The promoted model scores on threads, and one thread encodes for them | 2.5 to 1.1 s |
| Unchanged features come from the job's chunks | 1.08 to 0.85 s per baseline, of which a chain has two |
| The stages run in sequence, in the order in which others wait for them | Cold reference rows: 1.9 to 1.6 s, between the two idle benchmarks |
| The command raises the garbage collector's threshold | Without collections, importing and loading Numba took 0.6 CPU s instead of 1.0 |
| The model's download overlaps the imports; a chain's baseline downloads during the encoding | Not timed alone |
| A text column of ISO times is ignored without counting its spellings | A cold CSV request: 10.9 to 8.7 CPU s |
| A member's encoded block does not have a multiple of 32 rows | Copying 420,000 rows to their positions: 0.45 to 0.19 s |
| A member reorders a wide Parquet sample's columns, and hashes its rows, on threads. An idle member hashes new partitions | Not timed alone |

The client's peak memory fell from 630 to 505 MiB for the cold job, and rose from 685 to 715 for the warm one. With 1.05 million rows it fell from 1,897 to
1,511, and with 403 columns from 1,625 to 1,382. The largest member's loader went from 1,166 to 1,187 MiB, and one with 400 columns from 1,249 to 1,272.

## What failed

- **More threads.** I expected four batch threads to pay once no Python call per text remained. The cold request took 2.7 s instead of 2.2.
- **Eight threads that each encode and score.** The warm request took 3.5 s on 8 cores, and 3.2 s on 2 cores.
- **Concurrent stages** (ec6ba9eb). The filter and the reference chunks took as long together as in sequence, so the leader's steps started later.
- **Importing Numba in every submission with a promoted model.** On a fast link, it delayed the announcement.
- **A cache of all encoded rows**, from a prototype, takes 275 MB. By the profile it would now save about 0.45 CPU s, and nothing with `id_column`. It was not built.

## A member's CSV file

Since the check of every number, loading 100,000 rows per class from a CSV file took twice as long as in 0.5.0. With 3 million rows, on 8 cores:

| Variant | Seconds | CPU seconds | MiB |
|---|---|---|---|
| 0.5.0, which parses only the sampled rows | 1.9 (1.9-2.3) | 3.8 | 367 |
| c61e260f | 5.0 (4.4-5.4); in the other benchmark 4.4 (4.3-4.4) | 9.0; 7.6 | 500 |
| Threads parse each column | 4.0 (4.0-4.2), against 4.4 | 9.7 | 578 |
| **Threads parse a chunk's columns in one call, and a thread finds the rows** | 3.9 (3.6-4.5), against 5.0 | 9.8 | 607 |

The last variant also reordered the sample's columns on threads. With two CSV files of 300,000 rows and 400 columns, the loader's peak then rose from 1,349 to
1,665 MiB, probably because each thread has its own heap. Removing either use of threads alone left over 1,600. So the sampler is serial again, and only a job's
request for a sample below `MAX_CLASS_BYTES` parses on threads. The peak is now 1,403 and 1,438 MiB in two runs. That variant was not timed on an idle machine.

Most of the regression remained, because the reading thread copied each candidate's text cells in the sampler. [Arrow's parser now converts the numbers](../bugs/data/csv-load-takes-twice-as-long.md).

## What stands in the way

- **A cold job waits 2.2 s for the leader's initial steps**, which take 3 CPU seconds on three threads.
- **Reading, fitting and splitting take 1.1 s** with one, two or four column threads. Their profile is flat: no function has over a tenth.
- **The command needs about 1.3 s more than the Python call**, for imports, its connection, the job's status and its exit. PyArrow also imports pandas, if that is installed.
- **The end has three round trips**: the last chunk, the read index and the request. Overlapping the first two would save about 0.12 s (calculated).
- **The first round takes 2.3 s** after a warm job's start on simulated sites. In a first job with `id_column`, every member also reads its file again, because its guess had no IDs.
- A held-out table in CSV takes over twice the CPU time of one in Parquet, partly because its numbers are parsed for each selection of rows.
