# The split across a lineage

> Superseded in whole or in part by [Row identity is declared](declared-row-identity.md).

## Problem
A row's part came from a hash of the job's feature columns. A new column rehashed every row, so half of the report
rows had trained the promoted model: its AUC rose from 0.927 to 0.947, and a good retrain was refused. `compare` on
the held-out table included reference rows. With four flags as features, all equal rows fell on one side, and the
recorded AUC was 0.63 for a true 0.86.

## Options
Only the last was built.

| Design | Why not |
|---|---|
| Hash a transaction ID | Not every table has one, and row numbers look like IDs but change with each export. `split_column` offers it |
| Hash only two or three near-unique columns | Survives most changes, but not `amount` in cents. It would also move every stored model's split |
| Store a filter of the trained rows | Repairs any change, but needs about 45,000 rows times several keys per ancestor, in every member's model |
| **Store the rule, and a few digests that detect its failure** | Chosen |

A spec stores the lineage's rules. A job inherits the hashed columns, and keeps out of its report each row that an
earlier rule selects. A *sketch* is the 32 smallest digests of a few columns of the reference fraud rows. If sketches
find no row, the tables are disjoint and the old rules do not matter. If they find rows that no rule selects, the job
refuses to measure. So a dropped column or a new unit costs a cold start only if the tables overlap.

Over 32 equal rows get one hash each, from their rank within their class. Golden-ratio steps stratify the split: each
pattern and class is divided to within 3 rows. At first that also separated a table whose rows a join had repeated 100
times, which recorded an AUC of 1.0 for a true 0.89. Copies have one label, so the rule now needs patterns with both.

## Memory and threads
`job submit` encoded all rows, and then copied both parts. Rows are now encoded block by block, and reference rows beyond
the stored limits not at all. For 2 million rows of 384 inputs, the peak fell from 7.4 to 2.0 GiB.

That first made the wide table slower, because eight threads exchanged the GIL after every NumPy call. Seconds to read,
fit and encode 210,000 rows of 400 columns, in the one of three runs that had an idle host:

| Threads, cells per call | Before | On demand |
|---|---|---|
| 1, 2^14 | 5.2 | 5.1 |
| 2, 2^16 (chosen) | 3.6 | 3.2 |
| 4, 2^14 (the previous setting) | 4.5 | 7.6 |
| 4, 2^17 | 4.0 | 4.6 |
| 8, 2^17 | 4.1 | 6.3 |

The other two runs were 1.3 to 2 times slower. Fitting whole columns still gains from four threads (1.1 against 1.4 s).
