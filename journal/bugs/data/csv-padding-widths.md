# Two zeroed blocks passed as padding, and UTF-16 padding was refused

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

- **Found by:** an independent model tester, with `predict`.
- **Symptom:** a padded file with two zeroed blocks lost 8 of 3,000 rows. A file padded to UTF-16 code units was refused for one emoji.
- **Cause:** any repeated width counted as padding, and two joined cells had the same width. Widths were bytes or characters.
- **Fix:** a padded cell may not exceed twice the first width that repeats in its column. A width may count UTF-16 code units.
- **Rejected:** a tolerance around the width, for cells that were trimmed or escaped after padding. A zeroed run over unpadded
  rows gives any width, so a tolerance would lose rows. Such files stay refused, as does one with a final NUL byte, which
  may have replaced a character.
- **Test:** `tests/data/test_csv_escapes_and_padding.py`.
- **Cost:** a column whose padded width more than doubles within a file is refused. Two joined cells of one width are still
  missed if they precede the second intact padded cell, or if they are at most twice as wide as it, as in a sparsely padded column.
