# An escaped quote at the end of a multi-line cell joined rows

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

- **Found by** an independent model tester.
- **Symptom.** In a file of pandas with `doublequote=False`, `predict` wrote 1,000 of 3,000 scores without an error.
- **Cause.** The search for joined rows looked for `\"` only in a row's first line.
- **Fix.** The first row extends to the first line with `\"`. The file is refused at that row.
- **Test.** `test_escaped_final_quote_of_a_multiline_cell_joins_no_rows`.
- **Cost.** A valid multi-line cell with a literal `\"` is refused if its next lines look like rows, which needs a table of two or three columns. Time not measured.
- **Still open** (`tests/known_issues/test_csv_escape_limits.py`). That refusal; the refusal of mixed escapes in an unread column;
  and NUL padding whose width more than doubles.
- **Later fix.** The error for mixed escapes named no row. `EscapeEvidence` now has its number (`test_error_of_an_unquoted_escape_names_the_row`).
