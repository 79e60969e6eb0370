# One cell outweighed the rest of a CSV row

> Superseded in whole or in part by [A CSV file has one reading or a declared dialect](../../decisions/csv-readings.md).

- **Found by:** an independent model tester, in the fix of [data-row-as-header.md](data-row-as-header.md).
- **Symptom:** in a file without a header, a first row with a British postal code above numeric ones became the header, and
  its IBAN entered the log. The valid headers `1,2,3,4,label` and `channel,online,label` were refused, and a padded title hid a header.
- **Cause:** one word above numbers cancelled all evidence of data. Without such a word, one number or repeated cell proved data.
- **Fix:** the two kinds of evidence are counted against each other. A cell that differs only in digits from one below it is data.
  An expected name above booleans, or one such as `label` that is never a value, marks the header if no data precedes it.
- **Test:** `tests/data/test_csv_header.py`. A first row with less evidence of data than words above numbers, or with
  neither, can still become the header: `tests/known_issues/test_ambiguous_files.py`.
- **Cost:** a header such as `amount,30,fraud` is refused if `30` is above integers and the labels are words such as `fraud`. Speed was not measured.
