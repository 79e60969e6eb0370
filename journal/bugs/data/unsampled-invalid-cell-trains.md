# A file with invalid cells trained unless the job sampled one

- **Found by:** an independent model tester.
- **Symptom:** A file with `12 kg` in two of 200,000 rows trained in a small job, and was left out of a large one.
- **Cause:** Only the sampled rows were converted to numbers.
- **Fix:** Every row of a numeric feature is converted while the file is read, unless the column's type is numeric.
  Before a first job, the member notes which columns hold only numbers. The CSV reader's mode that parsed only the label
  had no other user, and is gone.
- **Test:** `test_invalid_cell_leaves_its_file_out_although_it_is_not_sampled` in `tests/member/test_sample_memory.py`.
- **Cost:** Reading a CSV file is slower: see [member memory](../../decisions/member-memory.md).
