# A window that is newly sorted by label loses valid parts

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

- **Found by:** an independent model tester.
- **Symptom:** All five later jobs left out 11 of 12 parts, with 92% of the legitimate rows. A part with over 4,096 fraud rows is left out too, so
  a member with that many in `label=1/` declines. 0.3.0 does the same. The finding's earlier counts add the parts of successive jobs:
  it named 1,172 fraud rows for a window of about 280.
- **Cause:** `_has_moved` only waives a file's own earlier count. `_compute_min_counts` still expects the baselines' fraud in each part, and a part that is left out
  never becomes a baseline. `_list_fraud_parts` needs hashes, which a part with over 4,096 fraud rows lacks.
- **Fix:** Open. Untried: waive the minimum of a part if the changed parts together have the class counts and the fraud rows of the replaced ones.
- **Test:** `test_window_that_is_newly_sorted_by_label_is_used` in `tests/known_issues/test_valid_exports.py`.
