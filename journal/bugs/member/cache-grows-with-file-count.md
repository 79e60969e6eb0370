# A member's cache grew with its file count

- **Found by:** an independent model tester.
- **Symptom:** 6 million rows in 3,000 files gave a cache of 150 MiB, 13 times the job's rows. With `id_column`, each
  file also kept up to 512 KiB of keys.
- **Cause:** Each file kept the 256 legitimate rows from which its summary is computed, because the summary was not
  stored.
- **Fix:** The cache stores the summary, in format 4. All files keep the rows below one common priority, and one more,
  so none needs its own margin. Keys above twice what a count uses are dropped. A file that then lacks a row or a key
  counts as short, so no result changes.
- **Rejected:** A margin of six standard deviations per file, which is 50 rows where 20 are needed.
- **Test:** `test_cache_does_not_grow_with_the_file_count` in `tests/member/test_sample_memory.py`.
- **Cost:** An upgraded member reads its files once more. A file with a sample below 256 rows is read again when a job
  changes a column between numeric and categorical. Each file still costs about 8 KB for its schema and summary.
