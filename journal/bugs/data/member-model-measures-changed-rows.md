# A member's model file measured trained rows whose values had changed

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester of the first fix of [lineage-digests-reveal-rows.md](lineage-digests-reveal-rows.md).
- **Symptom:** after one column of the held-out table was rounded, `evaluate` refused the exported model, but measured the member's copy.
  If 4% of the fraud rows recurred under new IDs and timestamps, it left out half of a new table for that copy, and none for the export.
- **Cause:** the copy had no digests of partial rows or of identifiers.
- **Fix:** it has those that enumeration does not invert, and equals the exported file.
- **Test:** `test_members_model_gives_the_results_of_the_complete_one` in `tests/data/test_public_sketches.py`.
- **Open:** a file of a narrow table misses a change without an ID, and a few shared legitimate rows
  (`tests/known_issues/test_member_model.py`). That now holds for exported files too. A version number finds both.
