# Honest jobs failed on wrong expectations of their rows

Independent model testers found all three. No cost was measured.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One false row count failed later one-round jobs | The plan added earlier declarations without their ceilings | It keeps each member's counts, and the first round limits them like any other | `test_false_row_count_of_an_earlier_job_costs_no_round` |
| Without ceilings, a job failed at once if its main fraud holder was late | A member that had not reported counted as empty | The job fails early only if every member's rows are known | `test_job_without_ceilings_continues_if_the_main_fraud_holder_is_late` |
| Without ceilings, one holder of 500 fraud rows and nine of 3 never took a step | The holder's limited share made the other 27 rows over 32 times heavier than its own, which no level can correct | Small batches' base weights are limited so that `min_sum_rows` rows are heavy | `test_small_members_do_not_void_the_sum_of_a_limited_holder` |

In the last case the holder gets most of the class, although it has no ceiling: no sum in which it has a fifth is spread over 32 rows.
