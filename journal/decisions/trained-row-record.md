# One record of what a version may have trained on

## Problem

Recorded figures are true only if neither a model nor an ancestor has trained on the report rows. Independent model
testers found six ways in which the log lost that knowledge, or never had it. Each part of it lived elsewhere.

## The bias

`python -m benchmarks.quality.table_draws --overlap --filter both|fraud|none`, in process. Members hold every held-out
row. Cells are the recorded minus the test AUC; recall at 0.1%, with the standard error of the mean.

| Members leave out | `bank_pilot`, 4,000 fraud rows, seeds 4921 to 4928 | `card_window`, a million fraud rows, 300 members, seed 4911 |
|---|---|---|
| They hold no held-out row | +.0016 ± .0012; +.010 ± .012 | Not run |
| Both classes of report rows | +.0011 ± .0013; +.001 ± .012 | +.0002; +.002 |
| Only its fraud rows, as 0.5.0 did from about 400 members on | +.0022 ± .0009; +.020 ± .012 | -.0005; +.013 |
| Nothing, like an ancestor whose shared rows were missed | +.0246 ± .0015; +.184 ± .007 | +.0040; +.017 |

Paired by seed, the legitimate rows alone add .020 ± .003 recall on the pilot. The large table has one seed, so its
differences include the noise of one training run. The last row measures a model that has itself trained on the rows; a
warm start from it was not measured.

With the whole filter, shared rows add nothing: -.009 ± .005 recall against members without them. One table's deviation
is .033, so the excess of .054 that three jobs on one pilot table recorded is within that table's sampling error. The
month of daily jobs in [reserved-rows.md](reserved-rows.md) was not repeated, but 24 further tables show that its excess over
the control is sampling error too.

## The record

A version's job now has all of it, and each part passes to a warm start:

| Rows | Where | Written by |
|---|---|---|
| Held-out rows | The split rule | The client |
| Rows of `reference` tables | The second section of `Split.trained_row_hashes` | The client |
| Rows in members' files | `Job.has_member_rows`, and the report filter, whose matches did not train | The state machine, from committed reports |

## Finding a small sample

The filter matches 1% of other rows, so a million fraud rows give 10,000 ± 100 false matches. A table that samples them
adds 5,000. That is 50 standard errors in the sum, but only 1.6 at each of 1,000 equal members.

| Option | Result |
|---|---|
| A filter with fewer false matches | Rejected without a run. It would let a member confirm that a transaction is in the table |
| Require `has_member_rows` if the report is under 2% of the ceilings | Rejected without a run. It stops the default daily job of every large consortium |
| Derive the matches from the row counts of a report and an update | Rejected without a run. Sampling and the removal of copies also change those counts |
| **Members report their matches, and the state tests the sum** | With 1,000 uneven members and 5 seeds each, 0 shared rows were never marked, and 1,000 and 5,000 always |

The limit is four standard errors, so about 400 shared rows of a million, or 8% of such a report. Without an ID, equal
values also match. The table's own share of copies bounds that rate, where a fixed 5% would hide any small sample.

## The filter's size

| Option | Result |
|---|---|
| Store the filter compressed, or as a chunk | Rejected without a run. Eight million report rows would still send 10 MB to each member |
| Limit the report's legitimate rows too | Rejected. A large table that shares no row would lose the precision of its lowest thresholds |
| **Limit its fraud rows, and refuse to promote a shared table whose legitimate rows do not fit** | Chosen. A million fraud rows measure the AUC to about 0.0003 |

Covering the legitimate rows has a cost. With the 1,000 members of `instant_scams` and no `id_column`, a warm job's first
version took 6.1 to 6.8 s instead of 4.1 to 6.2 s, a median of 6.3 against 4.6 s in three alternating runs on 32 cores
(`python -m benchmarks.speed.job_start DATA_DIR --jobs cold warm`). The client must encode every legitimate row before it
announces the job, which jobs of under 400 members already did. With an ID it only hashes that; this was not timed.

## Still open

Related rows without a declared key, and rows whose ID and values have both changed, leave no trace that a hash could
match (`tests/known_issues/test_related_rows.py`). Such a table has the distribution of one with new, independent rows,
which must start warm. [Release 0.4.0 guessed](declared-row-identity.md) from sketches and timestamps, and failed.

A sample below the limit of the sum is hidden by the chance matches that keep the filter from confirming a guess. Its
effect is bounded by the last row of the first table: .004 AUC and .017 recall, if all report rows had trained.
