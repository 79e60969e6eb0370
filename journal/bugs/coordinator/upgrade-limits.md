# What an upgrade from 0.2.0 does not keep (open)

**Found by** an [upgrade trial](../../decisions/upgrades.md) and a [code review](../../decisions/code-review.md). None is fixed.

| Symptom | Cause | Test |
|---|---|---|
| A job that runs at the upgrade fails | Its training state cannot resume | `tests/upgrade` asserts that failure |
| `evaluate` and `compare` leave out half of any table for a model of 0.2.0, unless `--all-rows` is given | That release stored no digests of its rows | `tests/known_issues/test_split.py` |
| Such a model gives `predict` no warning for a negated column or -999 | That release stored no quantiles | `tests/known_issues/test_old_statistics.py` |
