# Merged case files were left out for one confirmed case

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

- **Found by:** an independent model tester, in the [rule for relabelled files](lost-labels-in-rewrites.md).
- **Symptom:** 40 files of 10 cases were merged, and their one open case was confirmed. All 400 fraud rows were left out
  in that job and the next, and neither was promoted. Release 0.3.0 uses them.
- **Cause:** `is_relabelled` accepted a match with any replaced record, even one with a single legitimate hash.
- **Fix:** The matched records must have had at least 13 legitimate rows together, and at least a tenth of the new file's row count.
- **Test:** `tests/member/test_lost_label_search.py`.
- **Cost:** Fewer legitimate rows that are wrongly relabelled in such a file train.
