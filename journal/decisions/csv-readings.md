# A CSV file has one reading or a declared dialect

## Problem

Release 0.4.0 chose a quoting grammar per row, weighed evidence for the header, and inferred the width of NUL padding.
Fourteen expected failures showed valid files that it misread or refused, and each earlier patch had added one.

## Options

A prototype compared readers on 438 files of the tests, on which it was also tuned. Arrow's defaults misread 65, DuckDB's
sniffer 71, Arrow with RFC 4180 alone 24, and 0.4.0 six. Arrow with validation under both grammars misread none, but refused 114 valid files.

The reader follows the last, and refuses less: the whole file eliminates readings, and the remaining ones must agree only
in the columns that are read. `nul_padding` is a width and not a flag, so a zeroed run that exceeds it is still refused.
A fallback to Windows-1252 was rejected: other code pages decode without an error, into other text.

## Cost

CPU seconds for 500,000 rows of 27 columns, label only / all columns, on a loaded machine. The first four rows have
three alternating runs. The last two are from before the tiles, with one run of 0.4.0 and two of the bitmaps.

| File | 0.4.0 | Quote offsets, regex rewriting (rejected) | Bitmaps, array rewriting |
|---|---|---|---|
| No quotes | .38-.45 / .72-.80 | .63-.66 / 1.1-1.3 | .36-.38 / .64-.79 |
| Quoted text | .33-.39 / .68-.76 | .78-.83 / 1.5-1.6 | .38-.44 / .80-.91 |
| All cells quoted | .33-.47 / .71-1.06 | 1.2-1.5 / 2.1 | .44-.53 / .81-1.02 |
| `\"` in 1% of rows | .58-.79 / .87-1.24 | 1.0-1.1 / 1.6-1.9 | .42-.51 / .71-.91 |
| `\"` in every row | 8.8 / 11.0 | 17-19 / 15-23 | .6-1.2 / 1.0-1.8 |
| A line end in 10% of rows | 1.7 / 1.9 | .8-.9 / 1.4 | .5-1.0 / .9-2.0 |

The rejected design ran under more load; 0.4.0 then took .57-.72 / 1.5-1.6 with all cells quoted.
Validation still costs quoted files about 15% in the median, and a third if all cells are quoted and only the label is read.

## Types

- Numbers with an unknown null marker or a unit are refused. The earlier rules counted rows, so a frequent marker or few
  distinct numbers gave categories. The rule now counts distinct cells. Its price: the codes `1`, `2`, `X` need `features.categorical`.
- Integers as Parquet text remain an open issue. A numeric input from four frequent values on was tried and reverted:
  700 such columns were refused, and columns with rare values, which knots would list, still got none.

## Removed tests

| Tests | Outcome |
|---|---|
| `test_csv_dialects`, `test_spark_line_breaks`, `test_csv_multiline_escapes`, Spark's escaped backslash | `csv/test_quoting.py`: exact, or refused and exact with `escape` |
| `test_csv_escape_limits` | The unselected column is read; the others are exact with `quoting` or `nul_padding` |
| `test_csv_round_trip`, `test_csv_escapes_and_padding`, the Spark tests of `test_writer_dialects` | The property tests in `csv/test_quoting.py` and `csv/test_text.py`. Padding needs its key |
| `test_csv_lost_rows`, `test_csv_header` | `csv/test_layout.py`. A full title row with numbers needs `header_row`. A file without a header, or without the label, is refused by `read_holdout`, no longer by `detect_layout` |
| `test_csv_exports` | `csv/test_reading.py`. A cell whose lines are complete rows needs `quoting` |
| A word as the first row's amount | Refused; decimals no longer confirm a header |
| Total row; empty row | `cli/test_csv_option.py`: refused until declared; a null score |
