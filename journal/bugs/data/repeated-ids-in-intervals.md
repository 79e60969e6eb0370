# Intervals counted the rows of one ID as independent

- **Found by:** a known issue.
- **Symptom:** a table that repeated some of its rows had intervals that were too narrow.
- **Cause:** only a day or a `split_column` value was a unit.
- **Fix:** in a split by `id_column`, rows with one ID are a unit too.
- **Rejected:** equal values as a unit. In a table of few columns they are independent rows, and a wider interval makes
  rule 2 more tolerant. A table without an ID therefore stays a known issue.
- **Cost:** one sort of the IDs.
- **Tests:** `test_rows_with_one_id_are_one_unit_of_an_interval`.
