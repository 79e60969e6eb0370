# The open faults of warm starts and model limits

[../warm-start-limits.md](../bugs/training/warm-start-limits.md) has the earlier attempts.

## Warm starts

The first three columns are the pattern's mean recall on `tests/training/rare_pattern.py`, seeds 11-15. A cold start has .32 with 30 pattern rows, and .59 with 150.
The last is the test AUC after five warm starts on the [linear table](overfitting.md), from .8247.

| Change | Learned from 30 rows | From 150 | Kept without the holder | Chain |
|---|---|---|---|---|
| None | .04 | .45 | .42 | .8231 |
| The L1 penalty rises from 0 over eight rounds | .17 | .58 | .39 | .8187 |
| New random weights for unused hidden units | .05 | .49 | .37 | |
| Both, with the descent's momentum and a fifth of the damping | .26 | .60 | .37 | .8007 |
| **Synthetic rows with a weight of 2 instead of 0.3, from the 90th percentile instead of the 98th** | .05 | .45 | .60 | .8233 |
| The parent is published unless the members' AUC gains what validation loses | .04 | .45 | .48 | .8239 |

The stronger synthetic anchor was adopted, still only while enrolled holders are absent. With the third largest fraud holder absent, it changed the AUC of
voters, wages, mixed-40k and `bank_pilot` by at most .0004 (two seeds).

| Test | Outcome |
|---|---|
| `test_warm_start_keeps_the_recall_of_an_absent_members_pattern` | Fixed for an absent member: `test_synthetic_anchor.py` now requires the same 90%, instead of 82%. The removed test deleted the holder from the roster, which only a revocation does. Such a pattern may be false, and fades by design |
| `test_warm_start_learns_a_rare_new_pattern_as_well_as_a_cold_start` | Open. Whatever lets 30 rows grow new weights lets noise grow them too. The best variant reached 82% of a cold start, and lost .024 in the chain |
| `test_selection_limits_the_total_loss_of_ten_warm_starts`, `test_slow_decline_with_few_validation_rows_selects_the_parent` | Open. The last variant bounds the loss, but gained only .0008 in the chain, and discarded one of five jobs that had a new pattern to learn. To the validation rows, such a pattern looks like a small loss |

## Model limits

| Test | Outcome |
|---|---|
| `test_scale_of_the_outputs_costs_little_auc` | Fixed, and moved to `tests/client/jobs/test_declared_outputs.py`. The client scales declared outputs to ±4. A model stores its own spec, so no format changes, and a parent's outputs are kept |
| `test_table_of_2048_numeric_columns_has_all_squares` | Open. With a limit of 393,216 parameters, the model has all squares and 350,045 parameters. But a version can hold about seven vectors of that limit and 2 MB of scores, which by calculation is 13 MB of a log entry's 14.7 MB. That slack is worth more than tables of over 1,466 inputs |
