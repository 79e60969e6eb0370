# A valid row with two multi-line cells is refused

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

- **Found by** an independent model tester of [multiline-escape-joined-rows.md](multiline-escape-joined-rows.md), which caused it.
- **Symptom.** `predict` refused a file of RFC 4180 with 11 columns. A row had a multi-line address, and then a multi-line note
  whose first line ended in a literal `\"`. 0.3.0 reads it.
- **Cause.** `_starts_with_escaped_row` joins the address's lines into one row. No line follows, and `_are_data_rows` accepts a single row that has a number.
- **Fix.** That of [the joined rows](escape-after-another-cell-joins-rows.md): a line must follow the row with escapes.
- **Test.** `test_valid_row_with_two_multiline_cells_and_a_backslash_is_read`.
