# `--explain` took a missing value for the most frequent one

- **Found by:** An independent model tester.
- **Symptom:** With 300 hidden merchants, none of about 490 alerts named the merchant that caused them.
- **Cause:** The typical value was the most frequent listed text in a sample of 512 rows.
- **Fix:** It is counted on the whole table. A hidden value is stored as its index in the spec, so its text stays
  hidden. Models of earlier releases keep their stored value.
- **Test:** `test_reasons_compare_with_the_most_frequent_hidden_value`.
- **Cost:** `typical_value` of a categorical column can be a number. The quantity of a hidden code takes the median.
  Speed was not measured.
