# Trained rows were measured after a spreadsheet saved the table

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

- **Found by:** an independent model tester of the daily workflow, in the fix of [row-identifiers.md](../data/row-identifiers.md).
- **Symptom:** a window that shared one of its three days counted as new. `evaluate` left out no row, and a warm start reported on trained ones.
- **Cause:** the spreadsheet rounded the IDs and reformatted the timestamps. Both looked new, so equal rows counted as recurring transactions.
- **Fix:** the values decide, as for a table without identifiers, if an identifier no longer tells the rows apart. They also decide if whole rows of
  both classes match, and the fraud rows' rate is not two standard errors below the legitimate rows'. A sliding window shares both classes alike.
- **Tests:** `test_shared_rows_are_recognized_after_both_identifiers_were_rewritten` and `test_change_is_detected_after_a_spreadsheet_rounded_the_ids`.
- **Cost:** a new table in which fraud recurs exactly, and as often as legitimate payments do, counts as shared again,
  unless [its timestamps are later](../data/recurring-fraud-halves-table.md).
- **Open:** if both identifiers are rewritten and stay distinct, changed values can be missed (`tests/known_issues/test_split.py`). By the limit of two
  standard errors, so can about 1 in 40 unchanged overlaps of under half of the table.
