# A narrow header was taken for data

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

- **Found by:** an independent model tester.
- **Symptom:** `amount,M4,channel,fraud` above text labels gave "no CSV header".
- **Cause:** `M4` above `M1` outweighed `amount` above numbers.
- **Fix:** a row with an expected name and a word above decimals is a header, unless a cell has decimals or three
  digits.
- **Test:** `tests/data/test_csv_header.py`.
- **Cost:** in a file without a header, a first fraud row with a word as its amount and only short numbers is taken for
  one.
