# A read mixed two versions of a replaced object

- **Found by:** an independent model tester.
- **Symptom:** `predict` scored 65,536 old and 74,464 new rows of a CSV object, and exited with 0. The new test shows
  the same for a local file that a data set opens twice.
- **Cause:** Only the members' cache compared a file's version before and after a read.
- **Fix:** `open_table` pins the version, and `Table.read_batches` checks it at its end. So every reader has the check,
  also across passes.
- **Test:** `test_all_reads_of_a_dataset_give_one_version_or_an_error` in `tests/data/storage/test_source_contract.py`.
- **Cost:** Two `stat` calls per local file, and two HEAD requests per object that is read in ranges.
