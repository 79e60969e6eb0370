# `job check` accepted a table of copies

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** a [code review](../../decisions/code-review.md).
- **Symptom:** a held-out table with up to four copies of each row had no finding. Nor had any number of appended copies of
  a table with over 10,000 legitimate rows.
- **Cause:** the check's limit was a factor of four, among the first 10,000 legitimate rows.
- **Fix:** a second sample is selected by the rows' hashes, so it has all copies of a row. It is a fault if over 90% of its distinct
  rows have a copy. A lower factor was not used: a few subscriptions with many equal rows would reach it.
- **Test:** `tests/client/test_copied_rows.py`.
- **Cost:** one sort of the legitimate rows' hashes. Copies of under 90% of the rows still pass below a factor of four.
