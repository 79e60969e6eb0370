# The leader's memory grows with the number of jobs (open)

**Found by** a model developer, in [the year's benchmark](../../decisions/outages.md#the-year).

**Trace.** A thread in each process of that benchmark recorded its memory every 20 days. These are the leader's main process from day 160 to day 360, in kB per job,
with one run each. A follower's was flat up to day 220, where I compared it.

| | Before | After the change below |
|---|---|---|
| Resident | 22 | 23 |
| Resident after a further `malloc_trim` | 12 | 10 |
| Allocated from `malloc` | 2 | 3 |

- `tracemalloc` over 90 jobs found no leak. Only the active segment's headers grow, by 8.5 kB per job, and they are released with their segment.
- About half of the growth is free memory that the next job's end releases. One listing of 200, 400 and 838 cancelled jobs left 0.9, 1.7 and 2.9 MB of it, four to five times the
  response. The daily `job report` and `export` fetch that list to select one job. A page has at most 4 MiB, which bounds this part.
- The remaining 7 to 10 kB are neither allocated nor released by `malloc_trim`. They were not traced.

**Change.** A submission decodes only the jobs whose encoding contains its request ID. A page of jobs holds their encodings. The status for `/metrics`, `/readyz` and peers reads only the current jobs.
So their work no longer includes decoding the history. The dashboard's view still decodes all jobs.

**Wrong guesses.** I expected that change to end the growth, and it did not reduce it. My first trace was invalid, because its thread started before `use_single_arena` and so added an arena.

**Not built.** The leader could select the job of `job report` and `export`, and a replica could trim its heap once an hour.

**Tests.** `tests/coordinator/api/test_long_history.py`, `test_status_of_each_probe_does_not_list_all_jobs`, and the expected failure `tests/known_issues/test_long_history.py`.

**Independent check.** Three real replicas ran 24 jobs of two models. After a failover, an erasure and a restart of all, the lists agreed with each job's status and with `/status`,
and each repeated request ID returned its job.
