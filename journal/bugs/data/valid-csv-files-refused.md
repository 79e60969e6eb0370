# Three kinds of valid CSV file were refused

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

- **Found by:** an independent model tester, by comparing `predict` with 0.3.0.
- **Symptom:** A title such as `From,2024-01-01,To,2024-01-31` above a table with one sparse row; cells padded with 999
  NUL bytes; the row `"C:\",TV 32"`.
- **Cause:** A title was compared with the non-empty cells of any row. Every run of 512 NUL bytes was damage. The test
  for Spark's escapes took a quote in an unquoted cell as invalid.
- **Fix:** A title must have three quarters of the median row's cells, or a row's empty cells. NUL bytes are padding if
  they end a cell in most lines of a chunk. A line that has the header's cell count as it stands is not rewritten.
- **Test:** `tests/data/test_csv_lost_rows.py`.
- **Cost:** In a padded file, a zeroed sector that ends in padding is missed. Each cell with an escaped quote parses its
  line once more; not measured.
