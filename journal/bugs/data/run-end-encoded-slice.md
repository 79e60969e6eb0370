# A slice of a run-end-encoded column had the table's first rows

- **Found by:** an independent model tester.
- **Symptom:** in Python, such a label gave an AUC of 0.49 for 0.89, and a kept column had other rows' values. A large table raised an Arrow error.
- **Cause:** Arrow's cast of that type to itself drops the offset, and `take` does not support it. Only features were converted first.
- **Fix:** an in-memory table decodes such columns when it is opened, for every reader.
- **Cost:** one decoded copy of those columns.
- **Test:** `test_slice_of_a_run_end_encoded_kept_column_has_its_own_rows`.
