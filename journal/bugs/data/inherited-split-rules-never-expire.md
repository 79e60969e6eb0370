# One burst, or recurring payments in `reference`, halve all later reports

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester. A regression of 489690d. 0.3.0 has only the second symptom.
- **Symptom:** with an optional or later column, one burst of equal fraud rows reduced a moving window's report from 30,000 to 15,000 rows,
  also after all rows of that day's window had left. A smaller table lost its 0.1% threshold, so a model with AUC 0.848 did not replace one with 0.768.
  After one default job, ten recurring payments in `holdout` and `reference` kept half of every later window out of the report.
- **Cause:** `split_table` applies an inherited rule to new rows too, and stores it with the new table, so it never expires in a moving window.
  `refine_rule` now adds a second rule without any change of settings, and one equal row makes `has_copies` true.
- **Fix:** A burst no longer changes the rule, and only copies of fraud rows in `reference` store the inherited rules.
  After a real change of the rule, a moving window still inherits the old one (`tests/known_issues/test_inherited_rules.py`): its new rows trained under both.
- **Failed attempt:** rows that only an inherited rule selects did not train, so a table stored only its own rule. With 200 rows per day, a window of 30 days
  regained its report on day 30. One of 60 days did so on day 57, and measured 147, 105 and 48 trained rows on that day and the next two: the sketch misses a small overlap.
- **Test:** two tests in `tests/data/test_daily_exports.py`.
