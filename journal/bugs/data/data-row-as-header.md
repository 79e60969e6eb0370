# A data row became the CSV header

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

- **Found by:** two independent model testers.
- **Symptom:** with pandas' unnamed index column and a label `fraud` that has the value `fraud`, a fraud row's name and IBAN
  entered every replica's log as column names. With `label=0/` directories, a member cached such a header and declined every job.
- **Cause:** among the rows with the most expected names, the one with the most distinct cells won. A file without a header,
  or a label column of another name, had the same effect.
- **Fix:** `data/csv_header.py` excludes rows that look like the rows below them, and lines that another delimiter splits
  into the table's columns. A file without a header is refused. A cached sample is reused for a column that it lacks only
  if the header is still the same.
- **Rejected:** taking the first row that holds the label's name. That is still a data row if the header lacks the name.
- **Limit:** in a file without a header and without numbers, a first row whose cells never recur cannot be told from a header.
- **Test:** `tests/data/test_csv_header.py`.
- **Cost:** the partition cache has format 2, so a member reads its files once after the upgrade. Speed was not measured.
