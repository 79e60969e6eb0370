# A job with `reference` halves later reports, or refuses its own table

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester.
- **Symptom:** with an ignored column, one job with an unrelated `reference` left later jobs a quarter of a moving window for the report.
  After a cold start whose `reference` had copies of held-out rows, `evaluate` and the warm start refused the unchanged table,
  if the copies had no fraud labels yet, or were under 0.5% of the fraud rows of `reference`. 0.3.0 has neither fault.
- **Cause:** `is_rule_free` in `read_holdout` replaces the rule, and `select_rule` passes the new one on to jobs with a fraction above 0.
  `has_copies` in `split_table` counts only fraud rows, but the sketch of `reference` matches legitimate rows too.
- **Fix:** a job with a fraction above 0 inherits the rule that selects its table's trained rows, not a later one with a fraction of 0 (`skip_unused_rule`).
  A job also traces its own table with the sketch of `reference`, and stores the applied rules if that table would be refused without them.
- **Cost:** one more pass over the held-out table in those jobs (not measured).
- **Tests:** `tests/data/test_daily_exports.py`.
