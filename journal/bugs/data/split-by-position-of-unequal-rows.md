# Rows that are equal only in the hashed columns trade parts

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester.
- **Symptom:** only `channel` and `hour` were hashed, because the other features were optional, or the first promoted job had ignored them.
  After the window moved by 5%, warm starts recorded AUCs of 0.777 and 0.774. Their parents had 0.757 and 0.753 on new rows.
  On the reversed table, an equally good cold start measured 0.013 to 0.014 below the promoted model. The tables had IDs and timestamps.
- **Cause:** `separate_equal_rows` divides over 32 rows with one hash by position, although they differ in features that are not hashed.
  `select_rule` keeps the promoted model's columns, also in every later cold start.
- **Failed attempt:** hashing more columns when a tenth of the fraud rows differed in them. One burst then [changed the rule](hashed-optional-column.md) for all rows.
- **Fix:** if a lineage's first job has optional features or mostly equal rows, its rule names the transaction ID, which replaces the position.
  Doing so for every rule moved equal rows in tables whose IDs were rewritten.
- **Cost:** those rows are divided at random instead of evenly.
- **Still open:** tables without an ID, and lineages of 0.3.0 (`tests/known_issues/test_positional_split.py`). Without an ID, two rows of a pattern differ only in
  their position, their label and their unhashed values. A moving window changes the first, late labels the second, and a backfill the third, so no division survives all three.
  The [list of divided patterns](split-moves-with-ids.md) is not used without an ID: a burst with late labels would stay divided, with copies of one fraud row in both parts.
- **Test:** `test_reordering_moves_no_row_if_the_hashed_columns_have_few_values`.
