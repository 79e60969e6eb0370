# A failed refinement referred to its own job's report

**Found by** an independent model tester of the fix for differences. A member was revoked between two counts of one evaluation. The job rightly failed, but advised `fedauc job report` with its own ID.

**Cause.** The history has the coarse count under the running job's ID, and that count has no report.

**Fix.** The message then names the job's previous count, and advises a later evaluation.

**Test.** `test_refusal_refers_only_to_the_report_of_another_job`.
