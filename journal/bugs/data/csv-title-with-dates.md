# A title with dates was refused, and a full data row was taken for a title

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

- **Found by:** an independent model tester (the title), and the property test for its fix (the data row).
- **Symptom:** `From,2024-01-01,To,2024-01-31` was refused above rows such as `t,1.5,chip,7,0`. A data row above the
  header was dropped without a message if it filled a column that the sampled rows left empty, or if Spark's quotes
  garbled the sample.
- **Cause:** a date matched any number. A title was compared only with rows that had at least its cells.
- **Fix:** if a title's only numbers are dates, they match only dates. A title of a row's length is also compared in the
  columns that a usual row fills. The sample's escapes are converted first.
- **Test:** `tests/data/test_csv_round_trip.py`.
- **Cost:** such a title is still refused if the rows have its words and dates, or if it writes dates as `20240101`. A data
  row above the header is dropped if its only numbers are dates and the table writes them as plain numbers.
