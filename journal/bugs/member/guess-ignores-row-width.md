# Before its first job, a member sampled by rows and not by bytes

- **Found by:** an independent model tester.
- **Symptom:** With 1.6 million rows of 400 columns, an idle member took 4.2 GiB.
- **Cause:** The guess was up to 393,216 rows per class. The sampler held twice that, and then copied it twice.
- **Fix:** A guess, and the headroom of a job, end at 256 MiB per class. A wide Parquet file is sampled by its key
  columns, and its other columns are read in groups of 32.
- **Test:** `test_wide_table_takes_little_more_than_its_sample` in `tests/member/test_sample_memory.py`.
- **Cost:** A member with a wide table reads its files again for a first job that needs more than the guess. The
  script's peak is now 656 MiB.
