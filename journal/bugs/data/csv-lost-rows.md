# CSV rows were lost without a message

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

**Found by** an independent model tester. `predict` wrote 2,960 of 3,000 scores if 40 data rows preceded the header, and 2,916
if a zeroed 4 KiB block started and ended in the same text column.

**Cause.** Nothing inspected the rows above a header. NUL bytes were valid text, so the block joined two rows.

**Fix.** A row above the header is an error if it has three or more cells, among them a number, whose numbers and words match
three quarters of a data row's. A run of 512 NUL bytes is an error.

**Test.** `tests/data/test_csv_lost_rows.py`.

**Cost.** A row of totals above the header that has a data row's form is refused too. Rows of two cells above the header still
count as titles. One more scan of each chunk for a NUL byte, not measured.
