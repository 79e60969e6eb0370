# Kept float IDs get an exponent beside a decimal column

- **Found by:** an independent model tester.
- **Symptom:** One file had 12-digit IDs as DECIMAL(18,0), and another as float64. `predict --keep-column` wrote the text
  `123456789001` for the first and `1.23456790999e+11` for the second, whose 1,000 rows a join on the text then missed.
- **Cause:** Decimals beside floats are kept as text, and Arrow's text of a float from 1e10 on has an exponent.
  The earlier float64 copy was exact for these IDs.
- **Fix:** The text of a float or a decimal has no exponent, also beside a CSV file, and a whole float has its exact digits.
- **Cost:** Python formats each such cell.
- **Test:** `tests/client/scoring/test_kept_types.py`.
