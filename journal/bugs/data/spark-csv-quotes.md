# Quotes that Spark escaped were misread

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

- **Found by:** An independent model tester.
- **Symptom:** `"SIA \"Dzintars\""` kept its backslashes and became an unknown category, without a warning.
- **Cause:** Arrow accepts text after a closing quote.
- **Fix:** `convert_backslash_escapes` rewrites a cell that is invalid under RFC 4180 and valid with backslash escapes.
  A quoted cell with `\\` and no
  inner quote is valid in both dialects, and keeps both backslashes. Refusing all such files was rejected: the cell may
  be in a column that no job reads.
- **Second fix:** a cell whose first escaped quote ends it or precedes a delimiter, such as `"TV 32\""`, was refused, and
  sometimes joined with the next cell without an error. It is now rewritten if the rest of its row is valid with escapes, and
  invalid under RFC 4180. Of 3,000 random files of quotes, commas and backslashes, 399 were read exactly before, 113 wrongly
  and 2,488 not at all. Now all are exact, as are 3,000 standard files.
- **Failed attempt:** judging RFC 4180 by one line broke standard cells with line breaks. So the decision waits for the
  next quote, the end of the file or the limit of a quoted row.
- **Test:** `tests/data/csv/test_writer_dialects.py`.
- **Cost:** Not measured.

## Doubled quotes beside doubled backslashes (open)

- **No reading is right for both writers.** Python's `csv` with an `escapechar` writes the same bytes for `a\b` that RFC 4180 has for `a\\b`.
- **Failed attempt:** treat such a file as ambiguous, as one without doubled quotes is. That refused 200 of 200 valid files whose JSON column has a Windows path, all of which are read exactly now.
  Release 0.5.0 documents that it reads them, and a member would lose the whole file for one category's spelling.
- **Done instead:** a warning names the file, the column and `csv.escape`, if a read column has backslashes only in pairs. That is no fix.
- **Tests:** `test_backslashes_beside_doubled_quotes_are_named_until_escape_is_set`, and `tests/known_issues/test_csv_backslashes.py`.
