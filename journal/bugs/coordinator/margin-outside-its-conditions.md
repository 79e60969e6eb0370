# The report stated a margin that did not apply

**Found by** independent model testers: with each screen switched off by its own key, and with ten copies of each held-out row.
The project's records already had the case of batches under 24,000 rows.

**Cause.** The sentence depended only on `screening.enabled`, and on a row count that included copies.

**Fix.** `coordinator/api/job_margin.py` lists each way in which a job differs from the measured ones, and states a margin only if there is none.
A working set has its own figure. The count is that of the distinct reference fraud rows.

**Tests.** `tests/coordinator/api/test_job_margin.py`.

**Cost.** Fewer jobs have a stated margin. Rows that are equal by chance count once too. A job of an earlier release keeps the count that it recorded.
