# An escaped final quote still joins rows after another multi-line or escaped cell

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

- **Found by** an independent model tester of [multiline-escape-joined-rows.md](multiline-escape-joined-rows.md).
- **Symptom.** In a file of pandas with `doublequote=False`, `predict` wrote 1,000 of 3,000 scores without an error, as 0.3.0 does.
  A multi-line cell ends in a quote, an earlier cell of its row has a line break or a quote, and the file's next quote ends an unquoted cell of that column.
- **Cause.** `find_stray_quote` starts at the line on which the cell starts, and `_starts_with_escaped_row` stops at the first line with `\"`.
  Those lines are only a part of the row, so they match no row pattern.
- **Fix.** The readings with backslash escapes are matched from the row's start, and they find the row's end themselves. Such a file is refused.
- **Test.** `tests/data/test_csv_multiline_escapes.py`.
- **Cost.** One more match per multi-line cell in a row with `\"`. An independent model tester measured 1.4 times the time of `find_stray_quote`
  with 5 such cells per row, 2 times with 20 and 37 times with 500. Of about 846,000 generated files, 1,900 valid ones are no longer refused, and 2 valid ones of random punctuation are.
