# Sampling error of the members' AUC refused good warm starts

**Found by** intermittent failures of `tests/coordinator/test_table_corruptions.py`.

**Symptom.** A warm start that was 0.001 better than its parent on the same rows was refused, because the AUC "fell from
0.838 to 0.826 on the members' rows", on a table that happened to be harder.

**Cause.** Each side was one round's estimate. With 2,000 fraud scores, one model's estimates had a standard deviation of
0.007 over five jobs, against a limit of 0.01.

**Fix.** Each side is the mean of up to four last rounds. If a warm start's paired interval on the table lies within ±0.01,
the fall must also exceed three standard errors. A warm start that has unlearned a damaged column ranks the table
differently, so the plain limit still applies to it.

**Test.** `test_sampling_error_of_the_members_auc_does_not_prevent_a_promotion`.

**Cost.** With 2,000 scores, such a warm start can lose about 0.02 on the members' rows.
