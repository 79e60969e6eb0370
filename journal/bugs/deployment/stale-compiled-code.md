# Compiled code of other sources could run

- **Found by:** an independent model tester.
- **Symptom:** After an edit of `intrinsics.py`, the old machine code ran. It also ran after an edit of `kernels.py` if one cache write failed.
- **Cause:** Numba tracks only the function's own file, but inlines intrinsics and imported constants. It writes its index before the
  code, and reuses the file's number. The systemd units keep the cache across upgrades.
- **Fix:** The cache has no index. A file's name is a digest of the signature, the CPU, both releases, the function's file, those two
  modules, and the numeric constants of the function's module.
- **Rejected:** Only the release in the path would miss every change between two releases. A digest of the whole package would compile
  all loops again after any edit.
- **Test:** `test_cache_has_no_code_of_other_sources` in `tests/trees/test_kernels.py`.
- **Cost:** The files of earlier sources stay in the cache directory.
