# The cached rows of a model that a bank had left stayed on its disk

- **Found by:** an independent model tester.
- **Symptom:** 30 s after a start without `[models.mule]`, its cache still had the amounts of all 100 fraud rows.
- **Cause:** Only a listed model has a `CacheDirectory`.
- **Fix:** The start deletes the samples of every unlisted model, including the default one.
- **Test:** `test_member_deletes_unlisted_caches_and_exits_while_its_store_stalls` in
  `tests/member/test_orchestration.py`.
- **Cost:** A model that is listed again reads its files again.
