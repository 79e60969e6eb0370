# Shared noise below the screen's threshold

**Problem.** `shared_noise` cost up to .0108 on the tests' consortium, against a limit of .010. The result changed with every change of the random streams.

**Cause.** The screens lower the hostile weight to about a fifth within two rounds. The part of the discrepancy that the basis misses then has 0.5 to 0.9 of the reference's
sampling variance, against 0.55 in an honest job, and so is below the noise screen's limit of 1. The step used that part in full up to about 0.8.

| Seeds 10-15, `sum_noise = 0` | Honest AUC | Loss: mean (worst) |
|---|---|---|
| Before | .9200 | .0040 (.0078) |
| The noise screen starts after one sum instead of three | .9200 | .0040 (.0078) |
| The step's limit is a third as large | .9216 | .0017 (.0031) |

The missed part is mostly new sampling noise, also in an honest job. A lasting signal enters the basis in the next round, so the limit only delays it.
That delay cost the early descent: version 4 of regional-300 had .004 to .005 less AUC in three runs, and ended .0004 to .0009 higher. One run of flights ended .0016 lower.
In `experiments/learning/late_missed_limit.patch`, the limit falls to that third between the fourth and the eighth sum.

**That patch is not applied,** because two tests fail with it. In `test_initial_steps_save_rounds_at_the_same_final_auc`, both jobs take 26 rounds.
In `test_clipping_costs_little_auc_with_250_fixed_prices`, the job selects version 10, whose validation AUC is .670, although later versions reach .693.
Examine that selection first, and then try the patch again.

## With the recall guard and the screening allowances together
Three seeded tests that had passed at earlier commits fail with all changes combined. Their limits and seeds are unchanged.

| Test | Loss | Limit | In 0.4.0 |
|---|---|---|---|
| Shared noise with inflated counts, in a job with sum noise | .0118 | .010 | Passed, so this is a regression |
| Six rounds with slow fraud holders | .0174 | .017 | Expected failure |
| Clipping with fixed prices | .0056 | .005 | Expected failure |

## The step's limit follows the noise

**Cause of the regression.** In that job, the norm screen leaves the attackers about 6/16. Their remaining noise keeps `missed_ratio` at 0.85 to 0.97 for six
rounds, just below the noise screen's threshold of 1, while the step uses 76 to 87% of the missed part. It was not the final selection: the job selects its last version.

| The limit falls to a third | Loss with sum noise, seed 0; mean of seeds 0, 10-14 | What else happens |
|---|---|---|
| Never | .0118; .0057 | |
| After the eighth sum (the patch above) | .0055; .0031 | Two tests fail, as above |
| Never, but the kept share is squared | .0099; .0054 | |
| While the sum is biased, with the allowance for sum noise | .0057; -.0013 | Drift and new patterns are bias too: instant_scams loses .0016, and four tests of bursts and prices fail |
| The same, without that allowance | .0063; .0024 | One such test fails |
| While screening removes 3% of both classes, with that allowance | .0030; -.0003 | A burst's holder is such a member: its test loses .36 |
| As `missed_ratio` approaches 1, with that allowance | .0063; .0005 | A pattern in a wide table's last column is learned too late |
| **The same, without that allowance** | .0076; .0032 | The job of six rounds meets its margin too |

`missed_ratio` is already net of drift, and is 0 in most honest rounds, so honest jobs rarely change.

Under drift, the step keeps only 2 to 30% of the missed part, also in an honest job on card_window. Keeping the share that the median group has in common
changed neither its AUC nor its recall on one seed (.9371; .334), and removed the limit on sudden discrepancies, so that was dropped.
