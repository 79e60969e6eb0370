# `predict` scored a total row that has no word such as `Total`

- **Found by:** a model that listed the reader's limits.
- **Symptom:** A last row of column sums got a score like a transaction.
- **Cause:** Only a word identified a total row.
- **Fix:** Where all rows are converted, the reader sums each numeric feature. The last row must be declared if at least
  half of its nonzero numbers are the sums of eight or more rows. The related case of doubled backslashes stays open:
  those bytes are also a valid RFC 4180 file with other cells, so only refusing valid files would catch it.
- **Test:** `tests/data/csv/test_total_row.py`.
- **Cost:** One sum per column and chunk. A footer of means, or of rounded sums, is still not recognized.
