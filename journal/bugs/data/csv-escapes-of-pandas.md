# Backslash escapes of pandas lost rows and changed cells

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

- **Found by:** an independent model tester, with `predict` and a member, on `to_csv(doublequote=False, escapechar="\\")`.
- **Symptom:** `"Samsung TV, 32\""` and a later `Monitor 27\"` joined 2,001 rows into one. An unquoted `TV 32\"` kept its
  backslash, and 9,781 of 150,000 scores were wrong.
- **Cause:** the joined lines are one valid row of RFC 4180, and the test for stray quotes split the first line at its quoted
  comma. Escapes are converted only in quoted cells.
- **Fix:** a cell with a line break is an error if its first line is a whole row with escapes and two more rows follow, or one
  that shares a column of numbers with it. A file with escapes in a quoted cell and `\"` in an unquoted cell is an error.
- **Failed attempt:** one following row without a column of numbers refused valid files of two columns.
- **Test:** `tests/data/test_csv_escapes_and_padding.py`.
- **Cost:** a file that escapes only in quoted cells and has a literal `\"` in an unquoted one is refused: 289 of 1,500 random
  files of that dialect, which were read exactly before. None of 7,500 files of five other dialects changed its outcome.
- **Open:** `\"` stays in a file that has it only in unquoted cells, where it may be text. Two adjacent rows without a number
  are still joined. Both are in `tests/known_issues/test_csv_dialects.py`.
