# A second job's submission failed if a text column had no frequent value

- **Found by:** an independent model tester, on real processes. No release has it.
- **Symptom:** once a model was promoted, `job submit` ended with a `TypeError`. The table had no days, and a merchant column
  whose 3,000 values all went to hashed buckets.
- **Cause:** `_check_new_categories` combined a mask with a list of booleans. That list was empty, so NumPy took it for floats.
- **Fix:** the mask comes from an integer array of the categories' indexes.
- **Test:** `test_steady_text_column_has_no_new_category` in `tests/client/jobs/test_recent_values.py`. Without the fix, it fails with that error.
- **Cost:** none.
