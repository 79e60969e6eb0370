# Statistical tests passed only for their seeds

- **Found by** a model developer, who ran the tests of 476015ae on other random streams. A pytest plugin replaced `numpy.random.default_rng(seed)` by the generator of
  `SeedSequence(seed, spawn_key=(n,))`. That changes the tables, the jobs and the attacks together, which another job seed does not.
- **Cause.** Most of these tests put an attack or a loss at the limit of what the product achieves, and ran one seed.
- **Change.** The strict claim became an expected failure that tries seeds in order, up to the first failure. A test of what held on all streams stays. No product code changed.

## Replaced tests

A rate counts the streams on which the old test passed.

| Test | Rate | What the others showed | What passes now |
|---|---|---|---|
| `test_small_set_that_adds_noise_loses_most_of_its_weight[whole-stage]` | 5 of 10 | A strength of 0.1 is at the limit of detection. The set kept .36 to 1.0, against .15 | That strength meets the margin, and 0.3 loses the weight |
| `test_clipping_costs_little_auc_with_fixed_prices`; with 250 prices | 8; 5 of 10 | Losses of up to .020 and .036, against .005 | The network keeps four fifths of its AUC above .5. The bug that these tests guard kept .66 and .75 |
| `test_job_with_240_fraud_rows_ends_near_its_best_version`, an expected failure | It failed on 2 of 10 | Its two seeds were chosen | It has 120 fraud rows, with which four of six seeds fail |
| `test_sums_do_not_reveal_the_values_of_a_row_with_32_copies` | 2 of 3 | The fit found the row. The manual never promised otherwise | The same with four copies |
| `test_burst_that_the_reference_lacks_is_at_most_unconfirmed`, for numbers | 1 of 3 | Honest holders were named for reversed labels. A burst with a low score does that on three of four streams | Only the holders are named |
| `test_net_offset_is_bounded_for_any_division_among_members`, for a large set's bursts in the leaves | 0 of 4 | .011 to .019, against .010 | The screen removes over half of that offset |
| `test_reference_penalty_does_not_hide_noise`, with a penalty of 5 | 12 of 24 seeds | The noise penalty stays 0, or rises late. The member keeps 1/8 | A penalty of 4 on every seed, and 5 on some |
| `test_ordinary_gradient_with_an_old_penalty_is_named_only_against_the_reference` | 11 of 24 seeds | It is named by round 12, and not by round 4 | It is named within 20 rounds |
| `test_small_members_are_named_only_for_a_joint_effect_on_the_sum` | 7 of 24 seeds | The findings come and go | Colluders are named on some seeds, and others on none |
| `test_offset_within_the_norm_limit_loses_its_weight` | 13 of 24 seeds | No finding within 20 rounds | The weights on every seed, and a finding on some |
| `test_huge_gradient_is_excluded_in_its_first_round` | 20 of 24 seeds | One honest member had .5 to .69 | No honest member is excluded, and the median keeps its weight |
| `test_unit_is_not_blamed_for_an_excess_below_the_error_of_the_reference` | 38 of 40 seeds | .66 and .86, against .875 | The mean of 32 seeds |
| `test_member_with_overlapping_classes_and_high_loss_in_both_loses_weight` | 13 of 15 seeds | .8, against .6 | The median of 12 seeds |
| `test_lasting_noise_loses_nearly_all_of_its_weight`, for twelve members | 19 of 20 seeds | Its list left out a failing seed | The mean of ten seeds |

Two tests had only a weak control, so their attacks are now stronger, with the same limits:
`test_inputs_that_the_reference_lacks_are_no_evidence` (1 of 5) and `test_job_ends_with_its_best_rules_if_later_ones_do_harm` (1 of 3).

The successors of the tests on whole stages, prices and four copies passed on six streams, and those on simulated rounds on five.
The test of a burst's holders was not run again on other streams.

Of 27 older expected failures on screening and training, 23 failed on all of three streams. The other four now try more seeds:
both of `test_histogram_screen.py`, that of a small set's recall, and that of a frequent fraud row, which had only the seed 202.

**Fixed prices.** The noise slows the descent, and the stopping rule then ends it. On the worst table, the network had .697 after 35 rounds and .725 after 100, against .733 without noise.
Without screening it had .694, so that is not the cause. With rules, the job had .839 against .856. A later stop was not tried, because it lengthens every small job.

## Unchanged tests

`test_strong_noise_does_not_harm_the_network` passed its twelve cases on 10 of 10 streams, and so did `test_short_job_with_slow_fraud_holders_meets_the_margin`.
The other cases in `tests/screening`, `tests/trees` and `tests/training/quality` ran on three streams. 572 passed on all three. **These did not, and are still as they were:**

| Test | Rate | Worst value, and the limit |
|---|---|---|
| `test_clipping_costs_little_auc_with_a_burst_that_many_small_members_share` | 2 of 3 | **.185**; .025. The network had .88, and the rules lowered it to .70. That was one of seven streams. [Partly fixed](../trees/rules-undo-a-shared-burst.md) |
| `test_rules_do_not_learn_that_a_bank_is_no_member`, for missing fraud rows | 3 of 6 cases | **.043**; .002. An expected failure now tries other held-out tables |
| `test_rules_do_not_learn_the_absence_of_a_member`, for missing fraud rows with a missing value | 30 of 33 cases | **.035**; .002 |
| `test_noise_screen_removes_the_weight_despite_a_reference_penalty`, and without one | 2 of 3 | .2; .0625. The test's index of the hostile member is that of its own table |
| `test_false_folds_cost_no_more_than_skipped_ones`, for noise in the first fold | 4 of 6 cases | .014; .005 |
| `test_copies_of_the_reference_fraud_rows_cost_little_auc` | 1 of 3 | .0115; .01 |
| `test_honest_holder_of_a_new_pattern_keeps_half_of_its_weight`, if slow | 2 of 3 | 6/16; 8/16 |
| `test_job_finishes_if_its_dominant_holder_has_a_new_fraud_pattern` | 2 of 3 | A gain of .027 over its first version; .05 |
| `test_large_set_that_adds_noise_only_to_the_boosting_stage_loses_most_of_its_weight` | 3 of 5 | **.47**; .125 |
| `test_unusual_members_with_little_effect_keep_their_whole_weight` | 10 of 11 | 1/16 in one round of 60; 1 |
| `test_mean_loss_to_shared_noise_meets_the_goal` | 2 of 3 | .0052; .005 |
| `test_members_with_false_patterns_lose_most_of_their_weight_with_other_seeds` | 2 of 3 | .507; .5 |
| `test_noise_in_the_cells_spends_the_budget` | 11 of 12 cases | .52; .5 |
| `test_small_relative_error_of_the_fraud_sums_has_a_bounded_effect` | 6 of 9 cases | .107; .1 |
| `test_net_offset_is_bounded_for_any_division_among_members`, for a large set's padding in the leaves | 3 of 4 | .0102; .01. It held on 60 further seeds |
| `test_scores_of_the_pattern_do_not_oscillate_in_a_warm_start`, in `tests/training/leader` | 12 of 15 cases | A mean change of .24; .2. All three were on one stream |

## Independent check of the replacements

An expected failure detects no regression. So where a successor had dropped the old limit, the product could have missed that limit on every seed unnoticed. Five limits are tested again:

| Old limit | Must hold on |
|---|---|
| Noise of strength 0.1 keeps under .15 of its weight | One of ten seeds |
| 40 fixed prices, and 250, cost under .005 | One of five job seeds, on the old table |
| The sums hide a row with 32 copies | Three of five seeds. They did on ten of ten |
| An offset with an old penalty is named in round 4 | One of ten seeds. It was on eight of twelve |

The expected failures now also cover 40 prices, and all three intervals of a reversing offset. These tests ran only on the real stream.
On any one seed, the successors remain weaker than the old tests. No passing test has the old limit for a large set's bursts in the leaves, or for the reason of a numeric burst's finding.

A seventeenth came later: the mean of five seeds in `test_clipping_costs_little_auc_with_small_counts_at_single_class_members`
([figures](../../decisions/one-stopping-rule.md#the-dampings-cost-on-small-counts)).
