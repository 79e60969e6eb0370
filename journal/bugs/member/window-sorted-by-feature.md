# A window that is sorted by a feature loses valid parts

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

- **Found by:** an independent model tester.
- **Symptom:** A window of eight `part-<number>-<uuid>` files was newly sorted by amount. All five later jobs left out three or four parts,
  with 30% to 54% of the fraud rows, and were promoted. 0.3.0 left them out once. Both lose the `channel=online/` part of a newly
  partitioned window if it lacks a column's values, and on some days the first part of a window that was always sorted by descending amount.
- **Cause:** `check_columns` judges each part alone, so no baseline shares its range. `map_renamed_paths` then passes the fault to the next export's
  part of that number, and `_has_stored_fault` keeps it without a comparison with the baselines. With random names, the next job uses all parts.
- **Fix:** Open. Untried: if an export replaces all files, a fault also needs the shift in their union, or in a larger share of the rows than the
  held-out table has beyond that part's range.
- **Test:** `test_window_sorted_by_amount_is_used_from_its_second_export` in `tests/known_issues/test_valid_exports.py`.
