# A member's model file measures trained rows whose values have changed

- **Found by:** an independent model tester of [lineage-digests-reveal-rows.md](lineage-digests-reveal-rows.md).
- **Symptom:** after one column of the held-out table was rounded, `evaluate` refused the exported model, but measured the member's copy.
  If 4% of the fraud rows recurred under new IDs and timestamps, it left out half of a new table for that copy, and none for the export.
- **Cause:** the copy has no digests of partial rows or of identifiers.
- **Not fixed:** those digests reveal held-out rows to every member, which is worse. Jobs and promotions use the complete model.
- **Test:** `tests/known_issues/test_member_model.py`, with the exported model as the control.
