# Recurring fraud halved a table with new identifiers

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester of [row-identifiers.md](row-identifiers.md) and [rewritten-identifiers.md](../member/rewritten-identifiers.md).
- **Symptom:** 4% of both classes recurred under new IDs and timestamps, and `evaluate` left out 10,938 of 21,840 new rows.
  A warm start with another `reference_fraction` or `split_column` lost them from its report.
- **Cause:** timestamps were only hashed, so later ones looked like reformatted ones.
- **Fix:** a sketch stores the first and last hour of its timestamps. An equal row outside that period is no evidence of a sliding window.
  A new format keeps a row in the period or is unreadable, and a new time zone moves only some rows out.
  If over a fifth of the fraud rows match, the period is ignored, because an export may have shifted its dates.
- **Tests:** `test_later_recurrence_in_both_classes_does_not_halve_a_table` and
  `test_shared_rows_are_recognized_with_new_ids_and_shifted_timestamps`.
- **Cost:** an overlap of under a fifth is missed if the export assigns new IDs and also moves those rows out of the period.
- **Open:** with an ID alone, recurrence in both classes halves a table, and so do 150 recurring fraud rows in one of two seeded histories
  (`tests/known_issues/test_split.py`). The same file results if an export renumbers shared rows, and the opposite decision measures trained rows.
