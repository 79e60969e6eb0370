# A member missed its jobs after its only fraud row expired

- **Found by:** an independent model tester, in the [search for lost labels](lost-labels-in-rewrites.md).
- **Symptom:** A member that exported its 28 million rows again was `too_slow` in that job and the next. It had joined in 2 s before that search existed.
- **Cause:** `_find_unlabelled_window` reads and hashes every changed file without fraud during the job, even for one lost row,
  although a fault needs 13. A member that misses the job stores no history, so the next job repeats the search.
- **Fix:** None yet.
- **Test:** `tests/known_issues/test_lost_label_search.py`.
