# Derived columns made a model file's keys enumerable

- **Found by:** an independent tester of [lineage-digests-reveal-rows.md](lineage-digests-reveal-rows.md).
- **Symptom:** six of eight columns were functions of the amount. A member's file gave about 60 rows per class in under a second.
- **Cause:** a key's probability was the product of those of its columns.
- **Fix:** columns with a rank correlation above 0.99 form a group, of which only the rarest value counts. The tester's decoder now finds no row in three runs.
- **Test:** `test_monotonic_functions_of_one_column_make_no_digest_public`.
- **Cost:** such a table counts as narrower, so without an ID its file detects fewer changes.
- **Open:** periodic functions, and functions of several columns, count as independent (`tests/known_issues/test_lineage_privacy.py`).
