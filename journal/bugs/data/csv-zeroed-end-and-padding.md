# A zeroed end lost rows, and sparse NUL padding was refused

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

- **Found by:** an independent model tester, with `predict` and a member.
- **Symptom:** 5,783 of 20,000 rows were scored, with status 0, if the file was NUL from inside a last cell on. A column
  that was padded in 40% of the rows was called damaged.
- **Cause:** padding was judged by the share of a chunk's lines with a NUL byte. The tail is a chunk of one line.
- **Failed attempts:** refusing every run of 512 ([csv-lost-rows.md](csv-lost-rows.md)), and that share
  ([valid-csv-files-refused.md](valid-csv-files-refused.md)). Any share, also of the first MiB, fails for sparser padding.
- **Fix:** a run that fills a sector or ends the file is padding only if it ends its cell, and another padded cell of
  that column has the same width, in bytes or characters. A second reader advances only until it finds that cell, so chunks
  do not matter. This also refuses a short zeroed tail, a tail from the header on, and a zeroed sector in a padded file.
- **Test:** `tests/data/test_csv_round_trip.py` writes, compares, damages and reads again.
- **Cost:** a column with a single such cell, as in a file of one row, is ambiguous and refused. Two zeroed runs that
  end cells of one column at the same width are missed. Parsing 50,000 padded rows takes 0.83 to 0.89 s, against 0.60 to 0.71 s
  (three runs each, on a shared machine).
