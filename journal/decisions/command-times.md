# The time of every command

**Problem.** Only jobs had benchmarks, so `enroll --roster` became five times slower unnoticed. `benchmarks/speed/commands.py` now times the commands and
Python calls at two sizes, and [results.md](../../docs/benchmarks/results.md#commands-and-python-calls) has its table. The figures here are single runs on a loaded machine.

## Enrollment

3,000 members took 48 s, of which 31 s were nine calls of `fsync` per member. Syncing 4,000 new files and their 1,000 directories took:

| Method | Seconds | CPU seconds |
|---|---|---|
| `fsync` in sequence | 8.0 | 1.4 |
| `fsync` on 16 and on 64 threads | 3.2 and 2.3 | 3.1 and 3.4 |
| **`syncfs`** | 4.4, with gigabytes of other programs' dirty data | 0.3 |

The cost of `syncfs` does not grow with the roster, so a batch of over 256 files uses it. Every file is still synced before its rename, and keys before the
roster. The command then took 14 s, and 7 CPU seconds in place of 18.

`simulate` had two more serial costs of about 5 ms per member: counting each file's rows, on threads that all waited for the GIL, and creating each
member's TLS contexts before the fork. Both now run in several processes.

## One row

[An earlier attempt](rules-in-onnx.md#one-row-in-predictor) stopped at the calls per column. It had measured slices of a Parquet table. A service builds its table
from one request, where a missing number has Arrow's null type, and that went through the text parser.

| Step, with 70 columns and 4,993 rules | Median, ms | With three reasons |
|---|---|---|
| Before | 12.7 | 14.4 |
| Python values in place of Arrow's calls; numeric indicators in one call | 2.3 | 4.4 |
| All columns' bins in one compiled loop | 1.1 | 1.5 |

The feared second encoder is a few lines for categories, because the numbers share the first one. Any cell that needs parsing, a warning or an error sends the
table down the general path, and a property test compares both.

## Left as it is

- **A member's first reading** costs 20 ms per small file of 70 columns, a fifth of it in Arrow's reader. The rest is spread over dozens of calls per column.
  It happens once per file, while the member is idle. `member --check` uses no cache, and reads every file twice.
- **The held-out table's fit** is bound by the GIL, and linear in the rows. Staging takes it off the job's clock.
- **Imports.** Half of `fedauc --version` is Typer's import of Pydantic. The other commands add NumPy and `cryptography`. PyArrow imports pandas only if that is installed.
