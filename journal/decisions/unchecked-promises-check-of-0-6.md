# The check of the promises that no earlier tester had checked

## Method

An independent model tester ran three replicas and two to eight members as unchanged processes on loopback, through the command line and the Python API. Most checks ran once, on a machine
with a load of 40 to 85 on 32 cores. *Held* means that the named cases passed. It is no proof.

## What broke

| Promise | Result |
|---|---|
| Recent values that change the alert rate prevent a promotion | [Fixed](../bugs/client/release-on-most-days-is-not-measured.md) for a value of over half of the days |
| Only spellings of one text are one category or segment | [Fixed for segments, and open for the model](../bugs/data/codes-with-rotated-digits.md) |
| The members' scores refuse a job only if they contradict the table | [Fixed](../bugs/coordinator/bounded-module-is-never-promoted.md) for a module that returns probabilities |
| Any module that maps rows to scores can train | [Fixed](../bugs/algorithms/keyword-call-of-the-last-layer.md) for a keyword call |

The manual lacked four facts, and now states them:

- A warm start that inherits a module without naming it is not promoted, because the client may not run that code for the comparison.
- The typical value of a hidden code with a numeric input is no real code. Its effects differed from those of the nearest code by up to 0.08.
- A CSV output leaves the text `-5` as it is.
- Checksums are big-endian.

## What held

| Promise | Check |
|---|---|
| Slow, blocked and failing disks | A preloaded library delayed `fsync` by 0.3 s or 1.5 s, blocked it or failed it, at the leader or a follower. No commit was over 0.7 s after the last. A blocked leader was replaced, and a replica with a failed write exited |
| A slow link only costs time | Eight members shared 1 Mbit/s, and the table had 1.5 million rows. All were in each of 12 versions, without an election |
| The on-disk formats | A parser written from the manual read 91 entries of three logs, their indexes and the archive, and verified the digest chain. Another read the rules of a model file, within 2e-6 of `predict` |
| The size limits | Jobs finished with 20,000 enrolled members, of which three ran, and with about 261,600 parameters. One more member and 264,691 parameters were refused |
| Memory and restart time do not grow with the log | From job 106 to job 400, the leader's main process went from 135 to 141 MiB and a follower's from 95 to 99. That is the known growth. Restarts took 1.2 to 2 s |
| The commands' times | With 210,000 rows, `job check` took 3.0 to 3.3 s and `predict` 1.6 to 1.9 s, against 3.6 to 4.0 s and 2.3 to 2.7 s for 0.5.0. One row took 0.4 ms |
| Ports and proxies | All three address forms worked behind TCP proxies, with worker hosts and a failover |
| The systemd units | `systemd-analyze verify` found only the absent program. With the units' variables, `strace` showed writes only to a process's directory and its cache, and none by a worker host. Main processes and workers had disabled core dumps |
| `predict`, `Predictor`, reasons and ONNX agree | Three models of 22 columns scored 3,000 plain and 3,000 mutated rows, in batches, alone and on six threads. Thresholds and probabilities matched 304,000 new rows |
| `evaluate`, `compare` and the eight CSV keys | Segments, amounts and own scores equalled scikit-learn and NumPy, and six dialects scored as Parquet did |
| PyTorch modules | 15 modules trained, and their graphs equalled `predict`. They had tied and frozen weights, normalization, attention and a GRU. Two invalid ones were refused with a reason |
| S3 and Delta tables | Members' row counts followed a Delta table's deletions and restore, and a damaged object was left out. Wrong or embedded credentials appeared in no message |
| No text of a row leaves a member, and rare values are hidden | Marked IDs, merchants, customers and notes were in no log, archive, model file, record or output. Only the members' caches had the merchants. Shared scores were clamped, and no bin edge was a row's value |
| An evaluation reveals no few rows | A segment with 20 fraud rows was withheld with its complement, an evaluation with 10 more failed, and a member counted only up to its ceiling |
| Upgrades | Clusters of 0.4.0 and 0.5.0 kept their scores exactly, and trained on. Members and a client of 0.5.0 worked, and a member of 0.4.0 was refused by name |
| Column types, dates and IDs | `job check` treated 11 kinds of column, 7 date forms and undated rows as documented |
| Gross attacks are named | In one audited `simulate` run with a failover, four attackers of 60 members were named within three rounds, and nobody else |

## Not checked

- Equal weights under a fault, the bias of recorded figures, the margins, the other screening rules and the helper's refusals.
- The units under a running systemd, and the udev rule.
- An evaluation's timeouts, what a member downloads again, unknown protocol fields, and markup in a browser.
- The limits of tables and specs, a member's memory, and the published quality and speed of full-size jobs.

## Seen once

- `compare` reads a column of own scores as float64, so integers above 2⁵³ tie. An AUC of 0.82 became 0.59. That was fixed later.
- A module's factory that raises gives the bare exception as the error, without the module's name.
