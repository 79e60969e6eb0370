# A data row without numbers still became the header

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

- **Found by:** independent model testers, in the fixes of [csv-header-evidence.md](csv-header-evidence.md) and
  [narrow-csv-header.md](narrow-csv-header.md).
- **Symptom:** a held-out file without a header began with `Ada,Oslo,fraud`, and the label was `fraud`. The job published
  `Ada` and `Oslo` as column names.
- **Cause:** the header was the likeliest row. Three rounds of better scores each left a tie.
- **Fix:** only the held-out table's names are published, and its header must hold the label's name above valid labels. A data
  row can do that only if the name is also a label. In that case `data/holdout/csv_confirmation.py` requires another name from the
  job file, the parent or the promoted model, or a word above a column of decimals, which no valid row has. Otherwise the
  error names the cause and the remedy.
- **Rejected:** always requiring a second name, which would refuse every ordinary table with a label `fraud` of `fraud` and
  `legit`. Treating each default spelling as a label, which would refuse a column `y` of 0 and 1.
- **Limit:** a file that lacks its header and also has an invalid first row, with a word as its amount, is the same as a valid file.
- **Test:** `tests/data/holdout/test_csv_confirmation.py`. It replaces an expected failure of `detect_layout`, which cannot decide the case
  alone, and covers both of its tables' first cells through `read_holdout`.
- **Cost:** a first job on such a table without decimals must name one column in its job file.
