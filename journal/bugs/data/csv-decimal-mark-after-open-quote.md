# A final quote in Spark's CSV hid the decimal mark

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

- **Found by:** an independent model tester, with `predict`, a member and `job submit`.
- **Symptom:** `1.533` was called ambiguous in a file with tabs or vertical bars, whose first row had `"TV 32\""`.
- **Cause:** that cell may be open until the next quote, so all 16 sampled chunks had no rows.
- **Fix:** only chunks with rows count.
- **Test:** `tests/data/test_csv_escapes_and_padding.py`.
- **Cost:** the sample of such a file extends to the next quote, or by 4 MiB. The time was not measured.
