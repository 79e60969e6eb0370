# Keeping a duration column changes the scores

- **Found by:** an independent model tester.
- **Symptom:** A directory had a Parquet file with a duration feature, and a CSV file with that column in seconds.
  `predict --keep-column` of that column changed 4,999 of the Parquet file's 5,000 scores, by up to 5.0, with only a warning
  of large values. Release 0.3.0 does the same.
- **Cause:** `PredictionInput` casts a kept column to the files' common type, here text, before the features are encoded.
  The text of a duration is its count of microseconds, which is then read as seconds.
- **Fix:** A kept feature has its own file's type until it is written to the output. The extra cast was not timed.
- **Test:** `tests/client/scoring/test_kept_types.py`.
