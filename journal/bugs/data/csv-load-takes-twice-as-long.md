# Loading a CSV file took twice as long as in 0.5.0

- **Found by** the benchmark of [a member's memory](../../decisions/member-memory.md#speed).
- **Cause.** Since [every number is checked](unsampled-invalid-cell-trains.md), each cell was built as text, converted, and copied as text by the sampler. The reading thread made several calls per column and chunk, and waited for the GIL after each.
- **Fix.** For a job, Arrow's parser converts the numeric features. The check and the sampler skip the converted columns, and a chunk's columns are combined in one call.
- **Test.** `test_rounded_numbers_change_no_result` and the tests of CSV samples are unchanged. No test is timed.

One file of 3 million rows and 35 columns on an otherwise idle machine. Each cell is the median and the worst of three alternating runs, in seconds:

| Rows kept per class; cores | 0.5.0 | Now |
|---|---|---|
| 100,000; 32 | 3.2, 3.3 | 4.8, 5.9 |
| 100,000; 8 | 3.1, 3.4 | 3.7, 5.4 |
| 100,000; 2 | 3.1, 3.7 | 4.3, 5.4 |
| 1,000,000; 8 | 13.8, 22.4 | 5.9, 7.1 |

The worst runs waited for the host's CPUs. A wrong guess: that the text was the whole cause. With the parser's numbers, but each column rounded to float32 in the reading thread, 8 cores took 5.6 s against 2.8.
Chunks of 8 MiB gained about a fifth on a busy machine, and were rejected for 130 MiB more.

A file of 350,000 rows and 400 columns took 13 s and 1,620 MiB, against 21 s and 1,583 MiB before the fix, in single runs on a busy machine.

**Left.** A small sample still takes 1.2 to 1.5 times as long, and twice the CPU time, because 0.5.0 converted only the sampled rows.

**Cost.** A job that turns a numeric feature into a category reads its CSV files again.
