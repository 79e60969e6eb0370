# A row of Spark was split at the wrong comma

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

- **Found by:** an independent model tester.
- **Symptom:** `"TV 32\"",", Berlin"` became `TV 32\",` and ` Berlin"`. 208 of 3,000 scores were wrong.
- **Cause:** the fix for `"C:\",TV 32"` preferred a reading with a quote in an unquoted cell, which RFC 4180 forbids, to
  a valid reading with escapes.
- **Fix:** whole rows are matched, not cells. A row has the first reading with the header's cell count: RFC 4180, backslash
  escapes, then each of them with quotes in unquoted cells. A row that is open in a reading waits for the next chunk.
- **Failed attempt:** one more condition on the pattern for cells fixed the row, but not cells with line breaks.

Of 4,000 random files each, of quotes, commas, backslashes and one letter (wrong / refused):

| Writer | Before | After |
|---|---|---|
| RFC 4180, with or without line breaks | 0 / 0 | 0 / 0 |
| Spark | 166 / 0 | 0 / 0 |
| Spark, with line breaks | 97 / 2,487 | 36 / 412 |
| Doubled quotes, but also quotes in unquoted cells | 0 / 0 | 2 / 0 |
| Escaped quotes, but also quotes in unquoted cells | 190 / 335 | 49 / 0 |

- **Test:** `tests/data/test_csv_round_trip.py`. A cell of Spark with a line break stays misread or refused if its
  lines also start a valid row of RFC 4180: `tests/known_issues/test_spark_line_breaks.py`.
- **Cost:** the two wrong files have a row that is byte for byte a row of Spark, so refusing it would refuse the row above.
  Parsing 200,000 rows takes 0.89 to 0.91 s, against 0.23 to 0.26 s, if 1% have an escape, and 2.6 to 2.9 s, against 1.9 to
  2.3 s, if all do (three runs each, on a shared machine). A chunk without `\"` is not scanned.
