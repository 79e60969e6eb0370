# Sketches confused new rows with trained ones

> Superseded in whole or in part by [Row identity is declared](declared-row-identity.md).

## How it showed
Independent model testers of the daily workflow, of scoring and of the cluster's history found five faults of one mechanism.

| Table | Effect | Cause |
|---|---|---|
| Two fraud rows per card; or round amounts | Every later warm start failed, even on the same file | Columns counted as a row's key if they were distinct in the first 4,096 rows, which hold almost no fraud |
| A few fraud rows without numbers | `evaluate` left out half of any table | Each sketch held the digest 0, and the matches were added up |
| Table A, then B with another fraction, then A | The warm start failed | A's sketch was inherited without its rule |
| Five columns, one of them changed | Trained rows were measured | The only sketch included that column |

## Fix
A model stores one `TableSketch` per table of its lineage, with that table's rules. It samples reference rows of both classes.

- **Digests of whole rows** decide whether tables overlap. Only rows that are unlikely to recur by chance are sampled.
- **Digests of keys** of the same rows detect changed values. They count only for rows whose whole digest is absent, so the
  same table, or a superset of it, is never taken for a changed one. Eight keys each omit an eighth of the columns.
- **Each key has its chance rate**: twice the repeated values per unique value in its class (Good and Turing). Matches
  must exceed twice the expected count by 8.
- Minimal keys survive a change of many columns. Cards and payments recur more than chance predicts, so some
  matches need confirmation: see [recurring-payments.md](../bugs/data/recurring-payments.md).

Sketches of 0.3.0 are still read, with chance rates from the new table's fraud rows. A filter of all trained rows was
not built: it would tell every member whether any given transaction is in the table, and would not survive a changed column.

## What stays ambiguous
If each card has exactly one row per table and the cards recur, a new table equals the old one with recomputed transaction
columns, and is refused. If nearly all rows have equals, a new table has the same rows as the old one, and `evaluate` halves it.
A transaction ID in `split_column` resolves both, and any [transaction ID](../bugs/data/row-identifiers.md) the first. `tests/known_issues/test_split.py` shows them.

## Tests
`tests/data/test_lineage_histories.py`: 11 of its 12 histories failed before; they and 150 more seeds pass.
`tests/upgrade/test_released_split.py`. All the testers' scripts pass unchanged.

## Cost
Model files have format 4. For 200,000 rows of 40 columns, reading the table takes 1.0 s of CPU time instead of 0.5 s, and 1.6 s
with 33 ancestors (one run each, on a loaded host). The split in a model file grew from 3 to 19 kB, and from 11 to 316 kB with 33 ancestors.
