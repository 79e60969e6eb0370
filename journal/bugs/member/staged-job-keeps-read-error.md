# A passing read error of a staged job stayed in the later job

- **Found by:** an independent model tester.
- **Symptom:** One second of connection resets during `job stage` left an intact object out of the job that started 25 s
  later.
- **Cause:** A failed range of a large object counted as a fault of that object, and the staged rows were kept while the
  revisions were unchanged.
- **Fix:** A failed range is retried, and is then a failure of the store, like a failed download. Staged rows with an
  `unreadable` fault are not used, which also covers a local disk.
- **Test:** `test_failed_range_is_a_failure_of_the_store` in `tests/data/storage/test_source_contract.py`, and
  `tests/member/test_prefetch.py`.
- **Cost:** The ranges of one object are now read one after another. A member with a damaged file encodes its rows again
  at the job's start.
