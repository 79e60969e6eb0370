# Derived columns made a model file's keys enumerable

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester of [lineage-digests-reveal-rows.md](lineage-digests-reveal-rows.md).
- **Symptom:** six of eight columns were functions of the amount. A member's file gave about 60 rows per class in under a second.
- **Cause:** a key's probability was the product of those of its columns.
- **Fix:** columns with a rank correlation above 0.99 form a group, of which only the rarest value counts. The tester's decoder now finds no row in three runs.
- **Second find:** with 3% empty cells, or none filled in the first 4,200 rows, a tester still decoded 39 to 54 rows per class.
  Empty cells had the mean rank, and the sample was the table's head. Each pair is now compared in its common rows, sampled across the table.
- **Test:** `test_monotonic_functions_*` in `tests/data/test_public_sketches.py`.
- **Cost:** such a table counts as narrower, so without an ID its file detects fewer changes.
- **Open:** periodic functions, and functions of several columns, count as independent (`tests/known_issues/test_lineage_privacy.py`).
