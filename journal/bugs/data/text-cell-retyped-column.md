# One text cell made an inherited numeric column categorical

- **Found by:** an independent model tester.
- **Symptom:** After one cell such as `#VALUE!` in a column of few integers, a warm start dropped the column's numeric
  input without a message.
- **Cause:** Any text cell made the fit infer the type again.
- **Fix:** While most cells are numbers, the cell is an error that names its row and column.
- **Test:** `test_text_cell_in_an_inherited_numeric_column_is_refused`.
- **Cost:** A column of numeric codes that gains a few with letters needs a cold start.
