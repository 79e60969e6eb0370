# Reasons use the medians of 512 rows

- **Found by:** an independent model tester.
- **Symptom:** For three models, `reason_1` of 3% to 10% of the alerts differed from that with the held-out table's medians, and its effect by up to 0.32.
  A column with 75% missing values had 0.136 for a median of 0.176. With the stored values, all first reasons of the checked model agree. 0.3.0 does the same.
- **Cause:** `profile_table` takes a number's `typical_value` from its sample of `PROFILE_ROW_COUNT` rows.
- **Fix:** It comes from all batches, as the mode does. Stored models keep their values.
- **Cost:** A submission sorts each numeric column again: 0.9 to 1.8 s for 200,000 rows of 500 columns, and twice with a promoted model.
- **Test:** `tests/data/fitting/test_profiling.py`.
