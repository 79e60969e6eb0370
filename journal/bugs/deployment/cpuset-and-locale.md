# A smaller cpuset or a narrow locale failed a process

- **Found by:** an independent model tester.
- **Symptom:** After one failed `sched_setaffinity`, a member declined every job with `BrokenThreadPool`. `job check` crashed if stdout
  could not encode a category.
- **Cause:** Threads are pinned at first use, to the cores of the process's start, and an initializer's error breaks a pool for good.
  Python's stdout is strict.
- **Fix:** A thread that cannot be pinned runs unpinned. Stdout escapes what it cannot encode. Such escapes are invalid in JSON, so
  `--json` writes UTF-8 bytes.
- **Test:** `tests/algorithms/test_parallel.py` and `tests/cli/test_options.py`.
- **Cost:** None.
