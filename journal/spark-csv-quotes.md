# Quotes that Spark escaped were misread

- **Found by:** An independent model tester.
- **Symptom:** `"SIA \"Dzintars\""` kept its backslashes and became an unknown category, without a warning.
- **Cause:** Arrow accepts text after a closing quote.
- **Fix:** `convert_backslash_escapes` rewrites a cell that is invalid under RFC 4180 and valid with backslash escapes.
  A cell whose first escaped quote ends it, or precedes a delimiter, is still refused. A quoted cell with `\\` and no
  inner quote is valid in both dialects, and keeps both backslashes. Refusing all such files was rejected: the cell may
  be in a column that no job reads.
- **Test:** `tests/data/test_writer_dialects.py`.
- **Cost:** Not measured.
