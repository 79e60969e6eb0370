# A member missed its jobs after its only fraud row expired

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

- **Found by:** an independent model tester, in the [search for lost labels](lost-labels-in-rewrites.md).
- **Symptom:** A member that exported its 28 million rows again was `too_slow` in that job and the next. It had joined in 2 s before that search existed.
- **Cause:** `_find_unlabelled_window` read and hashed every changed file without fraud during the job. The rule for copies did so
  for every file whose fraud rows had moved. A member that misses the job stores no history, so the next job repeated the search.
- **Rejected attempt:** Skipping searches for under 13 rows is not enough. The member also missed both jobs when 20 fraud rows expired,
  and when the 20 of each of its 28 parts moved to the first part.
- **Fix:** Both searches are undone. The member takes part in both cases, and the jobs take 5 s instead of 34 s.
- **Test:** `tests/member/test_lost_label_search.py`.
- **Cost:** At a bank with late labels, a moving window that loses every label can train again, as can a file that loses its labels
  beside a new copy of its fraud rows (`tests/known_issues/test_rewritten_partitions.py`).
- **Untried:** Search between jobs, when the cache reads a changed file.
