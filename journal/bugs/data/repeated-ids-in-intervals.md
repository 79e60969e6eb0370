# Intervals counted the rows of one ID as independent

- **Found by:** a known issue.
- **Symptom:** a table that repeated some of its rows had intervals that were too narrow.
- **Cause:** only a day or a `split_column` value was a unit.
- **Fix:** in a split by `id_column`, rows with one ID are a unit too.
- **Without an ID,** up to 32 rows with equal values are a unit, unless over 2% of the distinct fraud rows equal a
  legitimate one. In a table of few columns, equal rows are independent, and a wider interval would make rule 2 more
  tolerant. There, rows of both classes are equal, which copies of one transaction are not.
- **Cost:** one sort of the IDs.
- **Tests:** `test_rows_with_one_id_are_one_unit_of_an_interval` and the two after it.
