# Frequent rows trade parts when a table loses its IDs

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester.
- **Symptom:** the required features were `channel` and `hour`. `evaluate` gave 0.650 on the job's table, and 0.701 on the same rows without `transaction_id`.
  Renamed or renumbered IDs, 14% duplicate rows, or 12% new rows without an ID gave 0.691 to 0.706. A `reference` table without the ID trained on
  all copies of the report rows: the job recorded 0.713, and had 0.667 on new rows. 0.3.0 measures no trained row in these cases.
- **Cause:** `separate_equal_rows` chooses between IDs and positions anew for each table. Nothing checks that it chose as for the earlier table, or for `reference`.
- **Fix,** in `data/frequent_rows.py` and `RowTracer._has_moved_rows`:
  - A job divides by position if only one of its tables has the ID. If both have it, a copy in `reference` gets its held-out row's hash.
  - Duplicate rows and some missing IDs no longer change the method. A frequent row without an ID only measures, because it may get one later.
  - The log lists up to 4,096 patterns as divided or undivided, and later tables keep that choice, so crossing 32 rows moves no row.
  - A sketch of all features samples the divided reference rows. If they recur outside the trained rows, the IDs have changed.
    All frequent rows are then left out. If they are over a tenth of the table, it is refused.
- **Why such a table is refused:** a row's part is a function of its old ID, which the table no longer has. Finding it would take one stored bit per row.
  Positions change in every moving window, and [optional values are filled late](hashed-optional-column.md), so neither can replace the ID.
- **Cost:** for 200,000 frequent rows with 41 optional columns, a warm start reads the table in 2.0 to 2.7 s of CPU time instead of 1.2 to 1.6 s
  (three runs each, on a loaded host). The split grows by 4 kB per table, and by up to 20 kB for each of the two newest.
  A model file has digests of the patterns that have crossed 32 rows, without labels.
- **Tests:** `tests/data/test_frequent_rows.py`, `tests/data/test_reference_ids.py`.
- **Still open** (`tests/known_issues/test_id_divided_rows.py`):
  - Rewritten IDs are missed if the rows have under about four continuous columns. Detection is possible, but would fail every daily warm start of such an export, which 0.3.0 ran.
  - A model file misses patterns that cross 32 rows after its job. The whole list would reveal patterns of five rows by enumeration.
  - An undivided pattern is divided once it has a sixteenth of a table.

In one run of 820 seeded histories of seven jobs, many with changed IDs, 553 jobs measured trained rows, against 797 before. 140 were refused or not compared,
against 119, and none of them had been measured correctly before. Six histories that already measured trained rows now measure more, because their reports
are [no longer halved](reference-job-changes-lineage.md). One job of a seventh measures 17 instead of 14.
