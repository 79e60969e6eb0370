# Warm starts skipped checks of the held-out table

**Found by** an independent model tester of the daily workflow.

**Symptom.** A warm start was promoted on a table with a wholly empty column. A warm start of a PyTorch module was promoted
on a table whose `amount` was in cents. A cold start refused both.

**Cause.** The checks read the job's own feature spec. A warm start keeps an unusable column in it, and a module's kept
its parent's statistics, which members then also compared their files with. In the other direction, a cold start drops a
constant column from its spec, so it missed a column of few values that became -999.

**Fix.** Every job profiles its table with the promoted model's features, and a module's job gets new statistics.

**Test.** `tests/client/jobs/test_holdout_checks.py` requires one verdict of all three paths on 74 corrupted tables, and passes
five correct ones.

**Cost.** A second profile of the table per submission; not measured. A column with 20 or more categories, most of whose
rows have new ones, is now a fault.
