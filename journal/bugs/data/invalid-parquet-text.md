# One cell that is not UTF-8 kept a whole member out

- **Found by:** An independent model tester.
- **Symptom:** In a string column it raised `UnicodeDecodeError`. In a binary column, nine valid partitions were left
  out before the faulty one.
- **Cause:** Arrow's Parquet reader does not validate strings. The error of a merged batch named its first file.
- **Fix:** Strings are validated as they are read, and a failed conversion locates its cell. An error can also describe
  a date beyond Python's range.
- **Test:** `test_text_that_is_not_utf8_is_located`, `test_date_beyond_pythons_range_is_an_invalid_number`.
- **Cost:** Not measured.
