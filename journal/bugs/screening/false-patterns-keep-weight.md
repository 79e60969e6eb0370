# False patterns keep most of their weight in a sum with noise (open)

- **Found by** an independent model tester, as a regression: three members with `separate_patterns@0.15` keep .41 to .85 of their weight, against .13 to .32 in 0.3.0.
- **It is no regression.** The fixture `SmallConsortium` of 0.3.0 sets `sum_noise = 0`, and today's does not. So the comparison had different settings.

| 30,000 rows, seeds 0 to 7 | Hostile weight in rounds 9 to 16 | AUC loss: mean (worst) |
|---|---|---|
| 0.3.0, `sum_noise = 0` | .13 to .34; seeds 0 to 3 give the tester's range | .0025 (.0054) |
| Now, `sum_noise = 0` | .14 to .32 | .0027 (.0052) |
| 0.3.0, default noise | .68 to .83 | .0067 (.0108) |
| Now, default noise | .41 to .85 | .0039 (.0093) |

**Cause.** The reference screen doubles the z-score of an update whose mass exceeds `high_masses`: a third of the way from the reference's mass to the table's
largest coefficient. In a sum with noise, members clip each row, but that threshold ignores the clipping. The hostile fraud masses reach it after about 11 rounds or never,
instead of in round 2. Their z-scores of 2 to 3 then stay below the threshold of 4.

**Failed attempt:** a threshold from the largest coefficient after clipping, `loss_scale * max_coefficient`. The hostile weight fell to .21 to .59, and the loss to .0012 (.0038).
It moves the loss to honest jobs, because clipping gives false rows and hard true rows the same mass. Both columns are seeds 31001 and 31002:

| All members honest | Unchanged | Attempt |
|---|---|---|
| regional-12: weight kept | 1.00; .995 | .73; .74 |
| regional-noisy: AUC | .9608; .9636 | .9581; .9617 |
| regional-noisy: lowest AUC of slow members' patterns that the reference lacks | .951; .907 | .925; .883 |

**Failed attempt:** that threshold only for updates with overlapping scores and a higher loss than the reference in both classes. On seeds 51001 to 51004,
the mean hostile weight fell from .63 to .49, and the AUC rose by only .0003. Two honest jobs on regional-noisy were unchanged, one with 250 reference fraud rows and one with slow holders.
But an honest holder of a pattern that the reference lacks can meet both conditions. Its mean weight fell from .54 to .18, it was named on four
seeds instead of two, and one of those jobs lost .006 AUC.

**Failed attempt:** [the exact discrepancy](hostile-member-limits.md) raised the hostile weight to .83.

**Test.** `tests/known_issues/test_false_pattern_seeds.py` is an expected failure.
