# Honest jobs failed on wrong expectations of their rows

Independent model testers found all three. No cost was measured.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One false row count failed later one-round jobs | The plan added earlier declarations without their ceilings | It keeps each member's counts, and the first round limits them like any other | `test_false_row_count_of_an_earlier_job_costs_no_round` |
| Without ceilings, a job failed at once if its main fraud holder was late | A member that had not reported counted as empty | The job fails early only if every member's rows are known | `test_job_without_ceilings_continues_if_the_main_fraud_holder_is_late` |
| Without ceilings, one holder of 500 fraud rows and nine of 3 never took a step | The holder's limited share made the other 27 rows over 32 times heavier than its own, which no level can correct | Small batches' base weights are limited so that `min_sum_rows` rows are heavy | `test_small_members_do_not_void_the_sum_of_a_limited_holder` |

In the last case the holder gets most of the class, although it has no ceiling: no sum in which it has a fifth is spread over 32 rows.
A hostile member can use that: a declared batch of 4,096 rows gets 99% of the class, or 48% beside the honest holder. It would get as much if the
nine had no fraud rows, and it gets 20% once they have 32 together.

A developer's review found that the first fix also applied with ceilings, and to any `min_sum_rows`, so that a large batch could exceed its ceilings.
It now applies only to a class without ceilings, and to 32 rows (`test_large_batch_gains_no_weight_if_the_other_members_lack_min_sum_rows`).
An independent model tester found its cost: as in 0.3.0, a job fails if the members with ceilings have under 32 rows of a class, however many the others hold.
To finish, it would have to give members with a limit of 1% most of the class. The error now asks for ceilings.

That fix broke the weight limit, and [batch limits](../bugs/training/oversized-batches.md) replaced it.
