# The step rows outweigh a coarse pattern that only members hold

- **Found by** an independent model tester, on a real cluster. The table has four flags and two small categories. One pair of values is in 30% of the
  members' 18,000 fraud rows, and the reference rows lack that pattern. Nobody is excluded.
- **Cause.** [A noisy sum counted its distinct fraud rows](frequent-rows-with-clipping.md) against the step rows, which count with their copies.
  The members' share of the gradient falls from over 90% to about 40%, and clipping has already removed the pattern's frequency.
- **Fix.** That change was undone, so its gains are lost. Test: `tests/training/quality/test_coarse_member_patterns.py`.
- **Failed attempt.** [Counting the step rows' distinct fraud rows](repeated-step-rows.md) passes that test, but fails another.

| AUC on an independent table with the pattern, by seed | 0.3.0 | Before that change | After |
|---|---|---|---|
| A `reference` table lacks the pattern | .873, .856, .692 | .807, .850, .777 | .701, .770, .712 |
| Default settings; the held-out table lacks it | .754, .720 | .850, .848 | .778, .784 |
| The first table with one continuous column | .810 | .872 | .872 |
