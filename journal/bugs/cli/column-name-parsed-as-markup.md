# A column name was parsed as markup

- **Found by:** an independent model tester.
- **Symptom:** `evaluate --by "payments [/day]"` ended with a `MarkupError`, and a header lost `[eur]`.
- **Cause:** `print_table` wrapped cells in `Text`, but not headers.
- **Fix:** Headers are `Text` too, and are escaped like cells. The only other use of rich has markup switched off.
- **Test:** `tests/cli/test_options.py`.
- **Cost:** None.
