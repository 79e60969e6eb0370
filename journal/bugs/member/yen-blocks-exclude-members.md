# Consecutive payments in yen keep a member out

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

- **Found by:** an independent model tester.
- **Symptom:** A branch has one file of 1,400 rows, sorted by card. After one customer's 40 payments in yen, 3 of 3 such members declined all five
  later jobs. A bank with 4% of its amounts in yen declined all three jobs after it sorted its file by country, and none was promoted. 0.3.0 uses these files.
- **Cause:** `check_cent_blocks` takes 16 consecutive sampled whole numbers of about 100 times the usual size for cents, if earlier jobs had no such run.
  It does not check whether earlier files had such values in another order. See [the check's cost](member-check-limits.md).
- **Fix:** Open. Untried: no fault if a categorical column is constant in the block, and has that value in few other rows.
  A feed in cents that has its own channel or country would then train, as in 0.3.0.
- **Test:** The two yen tests in `tests/known_issues/test_valid_exports.py`.
