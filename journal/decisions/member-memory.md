# A member's memory

**Problem.** A member with 15% of `card_window` took 3.1 GiB, and testers found four ways in which memory followed the files and
not the job. The goal is 2 GiB.

## What a member holds

A job needs its sampled rows twice: as cells, in the cache, and as inputs. For 262,144 rows of 400 float64 columns that is 840 and
420 MiB, so little else fits. The rest was removed:

| Part | Before | Now |
|---|---|---|
| Headroom of the cache | Half of the job's rows | Up to 256 MiB per class, and at least 5% |
| Samples while the first files are read, and the total is unknown | The harmonic sum: 4 times the job's rows for 30 files | Bounded by each file's share of the bytes |
| The sampler | Twice the sample, and two more copies at its end | For a wide Parquet file, only the key columns. Otherwise an eighth more, and one column's copy |
| Parquet's column readers | About 3 MiB for each column with many values | 32 columns at a time |
| Numbers of a sample above 256 MiB | Exact cells | float32, which is all that a numeric feature uses |
| Storing a sample | Three copies | None |
| The cache during an evaluation | In memory | On disk only |

## The allocator

The bugs of the plan did not explain `card_window`. After their fixes, Arrow's live bytes peaked at 392 MiB, and the process at 2.9 GiB. These are
the peaks in MiB of one process that guesses, loads and stores the sample of the member with 15%, on 32 cores, in one run each:

| Variant | After the guess | After loading | After storing |
|---|---|---|---|
| mimalloc, Arrow's default | 1,020 | 1,932 | 2,871 |
| The same, and storing without copies | 1,056 | 1,973 | 1,973 |
| With `MIMALLOC_PURGE_DELAY=0` | 802 | 1,702 | 1,702 |
| With `MIMALLOC_ALLOW_THP=0` | 607 | 1,454 | 1,454 |
| **The system's allocator** | 523 | 1,224 | 1,224 |
| The same, with four Arrow threads | 436 | 1,150 | 1,150 |
| The same, with one glibc arena and all threads | 419 | 1,042 | 1,043 |

mimalloc keeps huge pages for each of Arrow's threads, and `release_unused` frees only the caller's. That is why releasing pages had
gained nothing. The `fedauc` command now selects the system's allocator. Fewer threads or one arena would gain little more, and slow
down a large machine's reading. A Python program keeps Arrow's default.

A wrong guess: that `del` had released the short sample. A loop variable still held it, which cost 270 MiB for the wide table.

## Real processes

Peaks in MiB, in single runs with three replicas and three members on a busy machine of 32 cores:

| Member | With the plan's fixes only | With the allocator, storing and the loop variable | With float32 |
|---|---|---|---|
| `card_window`, 19%, 15% and 7% | 2,085, 2,284 and 1,859 | 1,430, 1,447 and 1,133 | Not run again |
| 400 continuous columns, 262,144 rows: the first job | | 1,900 | 1,448 |
| The next job, after a small new file | | 2,306 | 1,495 |
| After a new file that doubles the window | | 2,803 | 1,925 |
| Its evaluation | | 2,803 | 2,000 |

The benchmark had shown under 2 GiB for the middle column, because its 30 files shrink one at a time. Shrinking one large sample copies it.
The last row is the limit of this design: an evaluation reads all columns at once, and their readers take over 1 GiB.

## Speed

`python -m benchmarks.speed.data_speed --rows 5000000` on an idle machine of 32 cores, 0.5.0 against 113704eb. Each cell is the median and the
worst of three alternating runs, in seconds:

| Step | Before | After |
|---|---|---|
| `predict`, Parquet | 4.0, 4.8 | 3.5, 3.5 |
| `predict`, CSV | 9.2, 9.4 | 10.2, 11.2 |
| Load 100,000 rows per class, Parquet | 1.4, 1.5 | 1.2, 1.6 |
| Load 1,000,000, Parquet | 3.3, 3.4 | 2.7, 2.9 |
| Load 100,000, CSV | 3.6, 3.7 | **8.0, 8.9** |
| Load 1,000,000, CSV | 11.4, 15.0 | 15.3, 15.6 |

Loading CSV pays for checking every number, and `predict` on CSV for the search for a total row. The last step's peak fell from 2.7 to 1.0 GiB.
[Threads](submission-critical-path.md#a-members-csv-file) later recovered a part of the load's time.
