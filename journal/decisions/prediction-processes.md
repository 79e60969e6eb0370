# Processes for `predict`

**Problem.** Scoring did not scale past two threads, and the new network costs 1.6 times as much per row.
Encoding and scoring are NumPy calls of 10 to 100 microseconds, and each one gives up the GIL.

| Tried on 2 million CSV rows; one run each, overloaded machine | Seconds | CPU seconds |
|---|---|---|
| 2 threads | 10.6 | 19 |
| 4 threads | 18.1 | 30 |
| 4 threads, blocks of 2,048 rows instead of 512 | 12.3 | 23 |
| 8 threads, blocks of 4,096 rows | 15.7 | 28 |
| The same with 16 MiB chunks | 9.9 | 23 |

A first series showed no effect of the thread count at all. `OMP_NUM_THREADS=1` was set, and
`pyarrow.cpu_count` follows it.

**Chosen:** the command forks up to 8 workers, and sends them batches. The Python API keeps two threads,
because it cannot know which other threads its caller has.

| 10 million rows, 32 idle cores; three alternating runs, or one | CSV, s | Parquet, s |
|---|---|---|
| 0.1.0, with its smaller network | 29.3 (28.5-31.9) | 12.2 |
| New network, 2 threads | 40.6 | |
| New network, 8 processes | 25.8 (24.8-25.8) | 10.8 (10.5-11.1) |

The output is byte-identical to that of the threads. The largest process has 0.6 GB for CSV and 1.0 GB for
Parquet, against 0.3 GB in 0.1.0.

**Wrong guess:** about 4 s. The parent is now the limit. Its one feeder thread spends half of its time
pickling batches, in competition for the GIL with the parser's threads, and half writing to a pipe. The
roofline is about 80 CPU seconds over the core count. Reaching it needs workers that read and parse their
own byte ranges or row groups, and return only scores. That was not built.
