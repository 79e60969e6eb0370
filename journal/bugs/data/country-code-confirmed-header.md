# A country code confirmed a missing CSV header

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

- **Found by:** an independent model tester.
- **Symptom:** A held-out file without a header began with `Ada Lovelace,AT,fraud`, and the name became a column's. With
  `DE` it was refused.
- **Cause:** Cells that are named like a timestamp or an ID (`at`, `id`) counted as columns of an earlier model, so the
  row confirmed itself.
- **Fix:** Only the job file and earlier models confirm a header.
- **Test:** `tests/data/holdout/test_csv_confirmation.py`.
- **Cost:** None.
