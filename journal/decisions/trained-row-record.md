# One record of what a version may have trained on

## Problem

Recorded figures are true only if neither a model nor an ancestor has trained on the report rows. Independent model
testers found six ways in which the log lost that knowledge, or never had it. Each part of it lived elsewhere.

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

## Still open

Related rows without a declared key, and rows whose ID and values have both changed, leave no trace that a hash could
match (`tests/known_issues/test_related_rows.py`).
