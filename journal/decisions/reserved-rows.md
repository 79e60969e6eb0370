# Members reserve the rows that a table may report

## Problem

The report filter covers only its own job's table. If that table lags behind the members' files, or is sampled anew each day, earlier jobs have
trained on today's report rows. An independent model tester drew a new sample daily, and two of three jobs were wrongly not promoted.
The filter also omits legitimate rows in a large consortium, and an operator can forge it.

Any row that a member trains on can be in a later table. So the members must omit every row that can ever be reported, or nobody may inherit from them.

## Options

| Option | Result |
|---|---|
| Always reserve a range of IDs | Rejected without a run. A table that shares no row, which is the usual case, would lose most of its report for nothing |
| Reserve a range of IDs on request | Bursts straddle such a range. On the pilot, that split recorded .020 AUC and .23 recall too much over twelve jobs |
| Report only rows that were in the parent's filter, or are newer than its job | Rejected without a run. Late chargebacks are neither, and the report of a resampled table would shrink to nothing |
| Members tell which report rows they have trained on | Rejected: it shows the operator which bank holds a row |
| Members count the report rows that trained their previous job | Exact, but the job that finds them has already started warm, and its figures are wrong |
| **Members obey the job's split rule (`has_member_rows = true`)** | Chosen. It needs no new hash, and keeps days and cards whole |
| **Without the key, detect shared rows, and start cold** | Chosen. The figures stay true, and the cold start names the key |

Members drop reserved rows while they read a file, so a sampled class is refilled from the other rows. They round the fraction down to a whole
percent: with a finer one, the row counts of two jobs would show whether a member has one key.

The detection cannot tell a lagging table from a stable sample without a lag, so the latter also starts cold until it declares `has_member_rows = false`.
Hostile members can cause those cold starts if their ceilings exceed 5% of the report's fraud rows. A vote was rejected, because a table may come from one bank.

## Measurements

`python -m benchmarks.quality.recorded_figures PILOT RUN_DIR --overlap`, on a cluster. Every held-out row is also in a member's file.
Cells are AUC; recall at 0.1% false positives.

| Cold starts, seeds 20 to 24 | Test table | Recorded minus test |
|---|---|---|
| The filter | .9285; .241 | +.0006; +.050 |
| `has_member_rows = true` | .9308; .250 | -.0087; -.015 |

Reserving a quarter of the days cost nothing measurable here, because the reference grows from half of the table to three quarters. This table has
more fraud rows than the members' own files, which favours it. The cost with a small table was not measured.

With `--days 12`, each day's table is a window of 30 days, while the members hold all 90. The *control* is one LightGBM model that saw no held-out row,
on the same report rows.

| Twelve warm starts | Recorded minus test | The same for the control |
|---|---|---|
| The filter alone, as before (`has_member_rows = false`) | +.0138; +.140 | +.0089; +.064 |
| `true`, with the failed first version below | +.0196; +.225 | Not measured |
| **`true`** | -.0022; +.015 | -.0001; +.064 |

**A failed first version** kept the rule that whole days must give each part three quarters of its share. A quarter of the days often misses that by chance:
four of fifteen windows fell back to IDs. Half of the share now suffices, since uneven parts only widen the intervals.

**A second failure:** a day was the one that a timestamp spelled. An independent model tester gave a member the table's instants in Tokyo's zone, and it
trained on 37.5% of the report rows. Days are now those of UTC. Timestamps without a zone can still differ, so members keep the filter of the fraud rows,
which the runs above lacked. Matches in it end the warm starts.

## The missed limits were sampling error

Two earlier runs exceeded the limits of .005 AUC and .05 recall ([declared-row-identity.md](declared-row-identity.md)), and the filter's run above is at that limit again.
All of them used one held-out table, so further seeds of the job could not separate its sampling error from a bias. Here each run draws all tables anew, in process
(`python -m benchmarks.quality.table_draws`).

| Recorded minus test | Tables | Mean, with its standard error | Deviation of one table |
|---|---|---|---|
| No shared rows, before the boosting stage | 24 | .0000 ± .0011; -.002 ± .006 | .0052; .030 |
| Members hold every held-out row, with the filter | 21 | -.0024 ± .0015; -.004 ± .007 | .0070; .033 |

So there is no measurable bias, but one table's error is as large as the AUC limit: 4 of the 24 tables exceeded it. A month's window has a third of those rows.
A month of warm starts on a newly drawn pilot gave -.0030; -.031. A test now also shows that the labels of report rows reach no input of the training.
Only a larger table reduces this error. No final version of these runs had trees, so the boosting stage's figures were not tested in this way.

## With the boosting stage

The same benchmarks ran again with default jobs, which now have rules. Cells are the recorded minus the test AUC; recall.
The *control* is one job on an independent draw of the held-out table (`--control`), measured on the same report rows. It is as good as the others, and has seen none of their rows.

| Tables | Jobs | Mean | The control |
|---|---|---|---|
| The pilot | 5 cold, seeds 801 to 805 | +.0028; **+.054** | +.0014; +.048 |
| The same, and members hold every held-out row | The same | -.0011; **+.055** | The same |
| The same, in windows of 30 days | 30 daily | **+.0078; +.086** | +.0055; +.036 |
| A new draw (seed 878), in such windows | 30 daily | **+.0057**; +.038 | +.0056; +.011 |
| 16 new draws (seeds 841 to 856), in process | One each | +.0004 ± .0007; -.006 ± .011 | |

So the first four rows miss a limit of .005 or .05, and the control explains most of that. One table's deviation is .003; .043, because a few legitimate bursts set the threshold.
The months' recall exceeds the control's by .050 and .027, which is unexplained. It does not grow along the chain: the first, cold job of the pilot's month already had +.102.

**A weak control misled.** A job without reference rows gave +.0035; +.041 on the pilot's month, and so suggested a leak of .004 AUC. `table_draws` had also taken the final version
for the network's, so its two columns were always equal.

## Intervals of a promotion

They now treat a day or a `split_column` value as a unit, as `compare` does. The client sends each report row's group with the promoted model's scores.
A wider interval makes rule 2 more tolerant, up to its fixed limit of .01.

## Regression cases of the previous release

Of the 54 data cases that were run, 42 pass unchanged. Five more of the member cases pass once the job has ranges: 1 (`leak`), 2, 3 (`negated`), 7, and 9 with the new steps of a restore.
Seven changed by earlier decisions: member 3 (`small-file`) and 10 ([stateless-member-checks.md](stateless-member-checks.md)); daily 5 and 8, and scoring 2 and 10
([declared-row-identity.md](declared-row-identity.md)); and scoring 3, whose file is refused until it has `header_row`, and leaks nothing.

The expected failures of 0.4.0 were also run against this code, with stubs for the deleted modules. That showed one wrong figure that had been counted as fixed:
a key that Spark had written as `1.0082099E7` changed its part. New rules expand that spelling.

## Replaced tests that were weaker

| Test | Outcome |
|---|---|
| `test_replaced_column_has_one_verdict`, `test_corrupted_table_has_one_verdict` | Restored. A warm start gets the verdict of a cold start |
| The floor of exact reads in `csv/test_quoting.py` | Replaced: each refused file must have two different readings |
| A negated or inverted day; a first table of repeated rows; the members' AUC of .815 | Expected failures in `test_accepted_mistakes.py` |
| Separate weights of rare values (2); warm starts that list or hide them (3) | Expected failures in `test_rare_values.py` |
| An inherited column of personal names | Unchanged. Keeping its scores would keep a weight per person |

## Still open

The forged filter (`tests/known_issues/test_report_filter.py`). Members could hide the count of matches by repeating other rows, but a repeated row is
easier to recover from the sums. Refusing all filters would end the protection of one-line jobs. [Three more defenses](../bugs/data/report-filter-reveals-transactions.md) failed.

## The excess over the control is sampling error too

The two months above had one table each, so they were two samples. Here each of 24 seeds, 9201 to 9224, drew all of `bank_pilot` anew. One cold job in process had a window of 30 days as its table, and members that
held every held-out row. Its control had an independent window, and members without those rows. Cells are the report's minus the test table's AUC; recall.

| Model | Mean, with its standard error | Deviation of one draw |
|---|---|---|
| The job | +.0007 ± .0016; +.004 ± .008 | .008; .038 |
| The control | +.0014 ± .0014; +.007 ± .013 | .007; .062 |
| The job minus the control | -.0007 ± .0013; -.003 ± .013 | .006; .061 |

**The wrong guess** was that a control removes the sampling error. Two models rank different legitimate bursts highest, so their difference varies as much as either. Excesses of .050 and .027 are under one deviation,
and a third of these draws had .05 or more in one direction. Thirty jobs on overlapping windows do not average that out. Warm chains were not run again.
