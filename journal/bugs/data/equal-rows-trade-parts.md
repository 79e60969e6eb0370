# Equal rows trade parts in a rolling table

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester, as an untested lead: about 6,000 trained equal rows became report rows.
- **Reproduced:** in windows of three days with 109,200 rows, 4,446 and then 8,332 IDs of reference rows were in the next report.
  All belonged to four subscriptions, each with thousands of equal rows.
- **Cause:** over 32 equal rows are divided by their rank within their class, and a rolling window changes the ranks.
- **No wrong figure:** those rows are equal in every hashed feature and in the label. Reversing the table changed the part of 19,212 IDs, and the
  report kept exactly the same values. A split by ID would give the same values too, but lose the stratification. So only the docs changed.
- **Test:** `test_rolling_table_reports_the_same_values_whichever_equal_rows_it_selects`.
