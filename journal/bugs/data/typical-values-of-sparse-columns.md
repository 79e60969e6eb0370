# A nearly empty column's typical value is one of its few cells

- **Found by:** an independent model tester.
- **Symptom:** A flag is 1 in 60 of 100,000 held-out rows, and otherwise empty. Those fraud rows score 9, and others 2, but `--explain` names it for none of them.
  With medians of 512 rows, as in 0.3.0, it was the first reason of all 60. A column with one filled cell can become their first reason, and the model quotes that cell.
- **Cause:** `_find_median` ignores missing cells, however few remain. The sample usually had none of these cells, so the typical value was missing.
- **Fix:** The typical value is missing if fewer cells are filled than a listed value needs, or if a mostly empty column has one value. Both cases pass again.
- **Test:** `tests/data/fitting/test_profiling.py`.
