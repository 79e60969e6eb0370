# Durations of fastparquet were read as times of day

- **Found by:** an independent model tester, as a lead.
- **Symptom:** Such a column was no feature, and `predict` refused it for a model that had the feature.
- **Cause:** fastparquet declares a duration as TIME in microseconds. Only the pandas metadata has its type.
- **Fix:** The reader converts the columns that this metadata lists as `timedelta64[ns]` or `timedelta64[us]`. Coarser units stay
  refused: fastparquet 2026.11.0 writes 3 s of `timedelta64[s]` as 3 µs.
- **Test:** `tests/client/scoring/test_kept_types.py`.
- **Cost:** The next job on such a table has one more feature.
- **Related lead:** PyArrow cannot open a file with an Int128 column of Polars, even an unused one. The error names the file and
  the cause, so no row is misread.
