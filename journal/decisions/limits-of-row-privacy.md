# What the sums must reveal, and what they still do

## Why 30 cold starts reveal 7 of 4,000 rows

The suspect was the norm limit, because norms are computed before the input noise. That guess was wrong: the mean gradients of the 20 best-fitted rows had
0.53 to 0.99 times the limit, and their inputs were ordinary. **They are the misranked rows.** Of those 20, 19 were clipped, whereas the median row has 3% of the limit.
So a row hides only among the tenth of the rows that are near the limit. A lower limit puts more rows there, and lowers the noise in proportion, but biases the gradient.

| Fraud limit | Recovered; within twice the error limit (lowest error) | AUC of the tests' noisy consortium, seeds 0-3 | AUC of the fitted table, seeds 0-2 |
|---|---|---|---|
| **The mean coefficient, as before** | 7; 52 (0.18) | .9118 | .9412 |
| Half | 1; 7 (0.22) | .9097 | Not run |
| A quarter | 0; 0 (0.54) | .8934 | .9357 |

Each count is one run of `row_recovery --jobs 30 --views sums --rounds 8 --sums 180 --steps 5000 --dampings 0.3 0.1` on `synth` seed 74.
The limit stays. Only a quarter hides every row, and it costs every small consortium far more than the .002 AUC that the quality target allows.
The fit needs 30 cold starts with different seeds on the same rows, which the runbook never makes.

## Known issues

| Test | Outcome |
|---|---|
| `test_sums_do_not_reveal_the_values_of_a_frequent_row` | Open. The weights must reveal the region of a learned pattern of 200 transactions, but the sums give its exact values. It is the expected failure `test_sums_do_not_reveal_the_values_of_a_row_with_200_copies` |
| `test_sum_that_is_one_members_gradient_is_not_opened` | The price of learning. One member has 3,000 of 3,001 fraud rows, so the objective's gradient is that member's. A larger weight for the other row would expose that row. `test_sum_that_is_one_members_gradient_is_opened_only_with_noise` checks the protection that remains |
| `test_unequally_repeated_fraud_rows_of_two_members_cost_little_auc` | It passes with `id_column`. Values alone cannot tell a faulty join from a burst |
| `test_job_without_ceilings_trains_on_one_large_holder_and_five_single_rows`, `test_job_trains_if_the_only_member_with_ceilings_has_28_fraud_rows` | Accepted after one declaration. Without ceilings, those members' messages equal those of members who inflate their counts. `test_job_that_lacks_verified_rows_trains_once_all_members_have_ceilings` checks the error's remedy, and that it works |
| `test_sums_of_30_jobs_do_not_identify_an_outlier_among_20_candidates` | Open. Its observer knows all other rows. Hiding from it needs about ten times the noise, by calculation |
| `test_liar_does_not_put_honest_members_into_small_groups_with_two_replicas` | Open. Groups that each omit one member could find the liar, but would void up to one round per member. That was not built |

## What follows from the trust model

| Limit | Why no fix exists within it |
|---|---|
| One member dominates a sum | [The step is then a known function of its gradient](../bugs/training/dominated-sums.md) |
| Two replicas read every update | An update has two shares, so that any two live replicas of three can finish a round. A set that can open a sum can open it with one member's weight alone. Resisting two would stop training whenever one replica is down |
| A leader with the authority's key counts as two | Members accept any helper key that the authority has certified, and have no other source of identity |
| A leader deviates | It chooses the weights at which members compute, and can invent the other members of a sum. A second check of the boosting noise would not stop it, because the requested cells and coefficients are its own too |
| Nobody verifies a member's noise | A check would have to see one member's vector, or a proof about it. A member that omits its noise exposes the others only by its own share of the variance, which it could subtract anyway if it colludes with a replica |

These are arguments, and no measurement.
