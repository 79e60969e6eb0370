# Reading files

> Superseded in part by [A CSV file has one reading or a declared dialect](csv-readings.md).

## Problem
Files from Spark, Trino, DuckDB and Impala were refused or misread, stray quotes lost rows in silence,
and CSV was the slowest interface.

## Decisions
- **`pyarrow.dataset` lists directories, but does not scan them.** Its scanner needs one format and
  one schema, and does not give row numbers. Each file is matched by name on its own.
- **A subdirectory beside table files is skipped, with a warning,** unless it is a partition. Reading
  it would have added `archive/` to existing members' rows.
- **Stray quotes.** A quote that opens in one row and closes in the same column of a later row gives
  a row of the right length. It is refused if text follows the closing quote, or if every joined line
  is a full row and they share a numeric column. Only chunks with more lines than rows are searched.
- **The decimal mark** comes from numeric features only, so an IP address or an ID cannot change it.
- **Fractions are not merged when fitting,** because version `1.10` is not `1.1`. Integers are.
- **`NA` and `None`** are missing unless the column also has empty cells. Ignoring case here turned a
  real category `none` into missing on `crashes`, so it is case-sensitive.
- **Categories are shared max-min fairly.** By frequency, 192 flags displaced a whole column.
- **One exception to format independence stays:** integers that Parquet stores as text are codes.

The property test found that `true` in one file and `yes` in another made a flag categorical. The
run on partitioned flights found that `write_to_dataset` can leave row groups of two rows: one member
took 59 CPU-s for 83,000 rows. Merging small batches cut that to 8.8, of which Arrow's decoding is 6.

## Speed
The machine's load was 1.2 to 2 times its cores throughout, which about doubles CPU times, and wall
times say little. Figures are CPU seconds of three alternating runs.

| Change, alone | Workload | Without | With |
|---|---|---|---|
| Arrow blocks of 512 KiB, not 4 MiB | Load 1 million CSV rows | 5.0, 3.8, 5.0 | 2.4, 3.0, 2.7 |
| Then: parse only the label, and the sampled lines later (one profiled run) | The same | 3.3 | 1.0 |
| Two parser threads for a member (wall time) | The same, before the previous change | 2.9, 3.1, 2.9 | 2.4, 2.2, 2.5 |
| Encode many columns per NumPy call | 200 of 1,000 members, Parquet | 5.8, 4.6, 5.4 | 4.9, 5.2, 4.5 |
| Two Parquet decoding threads (wall time) | 1 million rows | 0.48, 0.34, 0.29 | 0.36, 0.37, 0.33 |
| Held-out tasks of 22,000 rows, two threads (wall time) | 210,000 rows | 0.61, 0.54, 0.53 | 0.47, 0.59, 0.64 |

The last two need idle cores, and showed no gain here. Neither was measured on an idle machine, nor
was compressing the held-out chunks on threads, which took 0.3 s on one.

| All changes | 89c556e | Now |
|---|---|---|
| Load 1 million CSV rows, keeping 10,000 per class | 4.9, 4.0, 3.8 | 1.5, 1.7, 1.6 |
| Score 1 million CSV rows, 64-64 network | 7.8, 8.7, 8.5 | 6.5, 6.6, 6.2 |
| The same from Parquet | 2.0, 2.3, 2.4 | 2.3, 2.3, 2.4 |
| A new process loads 25 members | 1.17, 0.81, 0.76 | 0.54, 0.52, 0.65 |
| A warm process loads 200 members | 3.3, 4.8, 3.8 | 4.7, 4.7, 4.3 |
| Read the held-out table (now with row hashes and statistics) | 0.55, 0.91, 0.67 | 0.67, 0.79, 0.50 |

- The gain in a new process is PyArrow's lazy import of pandas, which ran inside each member
  process's first job and now runs at its start. Without pandas installed there is nothing to gain.
- Loading Parquet is no faster: an earlier series gave 4.3, 4.7, 5.0 against 5.0, 3.9, 4.4. Half of
  it is Arrow decoding every value. Memory mapping, unbuffered reads and other batch sizes changed
  nothing. Row groups cannot be skipped, because the fraud rows are spread over all of them.
- Scoring CSV is bounded by Arrow's parser, at 2.1 of 4.9 s on one thread. Polars took 0.8 to 1.7 s
  for as many rows, but is a 176 MB dependency.
