# A new user's walkthrough

A fresh clone, a plain `PATH` and 2 cores of a busy machine; the README, docs/operators/deployment.md on loopback,
and both examples. The systemd steps and the dashboard were not tried.

| Step | Result |
|---|---|
| `make demo` at d87f02a | 46.5 s with the installation; AUC 0.9381 |
| `make test` at d87f02a | 6 min 14 s beside other commands; 5 of 624 failed (3 in screening, a race in a transport test, a stale byte count). It started 8 workers on 2 cores |
| "Try it on one machine" | Worked as written; AUC 0.9581 |
| Flights example | 56 s; AUC 0.9015. ONNX is within 1e-6 of `predict`, at 11 µs a row |
| PyTorch example | AUC 0.9383, but 1 of 20 honest members ended excluded |
| Four members with bank-style files | A directory, a glob, an authenticating proxy, a signing request, another label name, and late, empty and bad files all worked |
| 15 odd or bad inputs to `simulate` | Each finished or gave one line |
| Start-up | `--help` 0.2 s, `status` 0.8-1.0 s, `predict` of 10 rows 0.8-1.1 s, `member --check` 1.8-2.4 s. The last spent 0.7 s importing ml_dtypes (restart-gap.md). PyArrow's import of pandas, where installed, costs 0.26 s and remains |

## What misled, and the fix

| Observation | Fix |
|---|---|
| Empty CSV rows silently offset the scores | A warning, and `--keep-column`. Scoring those rows would make CSV differ from Parquet |
| A warm start ignored `[features]` | A contradiction is an error |
| `export` could overwrite its input | Refused |
| A finished job showed neither its AUC nor that a member was absent | The newest version is printed |
| A stalled first round printed nothing to a log | The reason appears after 15 s |
| Ctrl-C printed asyncio errors | It says that the job continues |
| Skipped `.csv.gz` files and withheld small classes were silent | Warnings in the log and in `--check` |
| The guide named a `[[replicas]]` table that the file need not have | Reworded |

## Category spellings

A list of spellings cannot cover surrounding punctuation, and normalizing only in Python would make ONNX
disagree. A key now folds each character to one character, so an exact regular expression exists per
category, which ONNX runs from opset 20. Other codes (`WEB` for `Online`) give a warning.

## Rounded knots

| Knots | Demo data, seeds 0-4 | Flights, seed 0 |
|---|---|---|
| Exact | 0.9377, 0.9382, 0.9397, 0.9381, 0.9348 | 0.9008 |
| Rounded | 0.9365, 0.9401, 0.9406, 0.9392, 0.9379 | 0.9026 |

## One-pass loading

Each row draws a priority and the lowest are kept, so CSV and Parquet still give one sample. CPU-seconds
for 10 million rows, one run each, old and new side by side:

| File, rows kept | Two passes | One pass |
|---|---|---|
| CSV, 100,000 | 28.6 | 11.4 |
| CSV, 1,000,000 | 36.4 (694 MiB) | 25.0 (1,157 MiB) |
| Parquet, 100,000 | 1.9 | 2.5 |
| Parquet, 1,000,000 | 4.4 | 5.4 |
| 100 Parquet members, three alternating runs | 2.35, 2.29, 2.37 | 2.35, 2.59, 2.57 |

Parquet pays for copying candidates that are later discarded. One code path was preferred to a second one
that reads Parquet labels first.

## Found and not fixed here

- Three members of 2,700 rows (4% fraud, 5 features) reached 0.829, against 0.848 for a pooled
  scikit-learn network. `regularization = 0.6` gave 0.838.
- A failed job names only the first member that declined.
- "No member with fraud rows" also appears when each has fewer than `min_class_rows`.

# Second walkthrough

A fresh clone and 2 cores of a busy 32-core machine (load average up to 36). The deployment guide and the runbook ran
on loopback, from an unpinned `pip install .`. The systemd steps and a browser were not tried.

| Step | Result |
|---|---|
| `make demo` at c8b7b24 | 82 s with the installation; training took 17 s; AUC 0.9382 |
| `make test` at c8b7b24 and 1bedbea | 686 and 746 passed, 2 skipped; 6 min 11 s and 6 min 28 s |
| README at full size | `synth` 28 s, `simulate` 89 s (AUC 0.9363), `predict` 1.7 s |
| "Try it on one machine" | 37 s; AUC 0.9598 |
| Rolling restart and replica replacement during a job, backup, restore, renewals, the Python API | Worked. The restore did not say that `recover` prompts |
| CSV consortia: 1 member; 200,000, 30, 30, 12 and 0 rows; one class per member | Finished |
| Every member has fewer than 8 fraud rows | Fails with the reason. `simulate` cannot lower `min_class_rows` |
| Ctrl-C after 1, 3 and 6 s | Exit code 130, no process left |

| Observation | Fix |
|---|---|
| An unclosed quote in the last column could take the later rows as its text (found by reading the code) | An error with the row |
| A rerun with a forgotten `--job` deleted the previous model, then failed | The held-out header is checked first. Later failures still replace the outputs, as documented |
| A roster's total row was enrolled as a member | Refused. Other columns and `450.0` are now accepted |
| A curly apostrophe made a category unknown | Typographic quotes and dashes are folded |
| `predict` of an empty export said little | A warning |

Of 74 mechanical variants of a CSV file, `member --check` misread none. `predict` still scores a total row, as its
last score: without a label nothing distinguishes it. A roster rejects separators, exponents and title rows, because
`600.000` has two readings. No variant of a job file was misread. `member --check` cannot tell a member that its
counts exceed its ceilings, because it does not know them.

## CSV prediction

Per million rows (213 MB), parsing took 1.3 s on the one reader thread, and conversion 1.1, encoding 0.5 and scoring
0.9 CPU-s on the pool. So no number of cores could bring 10 million rows under about 15 s.

One million rows, without start-up, three alternating runs on 2 busy cores:

| Version | Reader thread, CPU-s | Total, CPU-s | Wall time, s |
|---|---|---|---|
| Arrow's streaming reader | 1.62, 1.96, 1.48 | 5.22, 5.06, 4.37 | 4.32, 4.57, 4.19 |
| Chunks parsed on a pool | 0.28, 0.29, 0.26 | 4.89, 4.71, 4.10 | 3.48, 3.51, 2.62 |
| Plain numbers converted by the parser too | 0.27, 0.21, 0.24 | 4.62, 4.07, 3.87 | 2.73, 2.85, 2.26 |

Loading a member from the same file took 2.43, 1.81, 2.05 and 2.44 CPU-s before, and 1.51, 1.84, 1.75 and 1.64 after.

The scores are identical. In an earlier set on 3 busy cores the pool alone gained no wall time (2.5-2.7 s before,
2.7-3.0 s after): it removes the serial bound, not work. More than 3 cores were not measured.

- **Wrong guess: cache-sized blocks.** A sweep from 4 MiB down to 128 KiB showed 2.7 s falling to 0.75 s. Alternating
  runs gave 1.33 s for one block per chunk, 1.22 s for 1 MiB and 1.28 s for 256 KiB, so the sweep had probably measured
  warm-up and a change in load. The blocks were removed.
- **Finding row boundaries.** Counting quotes fails on `5" pipe`, and an exact scan is serial. A sentinel row shows
  whether a chunk ended inside a quoted cell, and only then is the next chunk parsed again.
- **Other exports,** 200,000 rows, single runs: a column with `NA` went through the regular expressions (0.26 s, now
  0.02 s), and decimal commas used two per-cell kernels (0.020 s a column, now 0.010 s).
- **Not done:** converting in the parser for member loading, which converts only its sample; and a shortcut for
  `true`/`false` columns, about 0.1 CPU-s per column and million rows.

## `predict` was slower on eight cores than on two

The threaded parser had been measured on at most three cores. On eight, ten million rows took 11.0 s as
Parquet and 29.5 s as CSV, against 9.0 s and 21.9 s on two, with twice the CPU time. Two million rows, in
two alternating runs on a loaded 32-core machine:

| Threads | Parquet, s | CSV, s | System time of the CSV runs, s |
|---|---|---|---|
| **2 (kept)** | 2.3, 2.4 | 4.0, 4.0 | 0.9, 0.7 |
| 4 | 2.7, 2.6 | 6.9, 6.6 | 2.7, 3.1 |
| 8 | 4.4, 4.6 | 10.0, 10.1 | 4.9, 5.6 |

The growing system time suggests contention for the GIL between many short NumPy and Arrow calls; that was
not profiled. Worker processes were not tried.
