# With two nearly equal frequent rows, some seeds lose 0.02 AUC (partly fixed)

**Found by** the test suite. After a change of the noise screen, `test_clipping_costs_little_auc_with_frequent_rows_in_one_grid_cell`
measured a loss of .0080 instead of .0040, against its limit of .005.

**Cause of the failure.** The default job's AUC stayed at .8184. The control with `sum_noise = 0` rose from .8224 to .8264.
The test had one seed, and the loss varies between seeds by more than its limit.

| Seeds | Loss before that change | After it |
|---|---|---|
| 0 to 5 | .0040, .0168, .0003, .0003, -.0083, -.0032 | .0080, .0167, .0013, -.0041, -.0083, -.0032 |
| 6 to 11 | Not measured | -.0068, -.0039, -.0017, .0013, .0154, .0181 |
| 12 to 17 | Not measured | -.0091, -.0018, -.0036, -.0045, -.0054, -.0023 |

The mean of the 18 seeds is .0003. Three default jobs end near an AUC of .807 after 26 to 29 rounds, one at .818, and the
others at .826 to .831.

**Why they stop there.** The table has no row identity, so equal rows share a part of the split. All 375 copies of the frequent fraud row
are report rows, and the step and validation rows have none, although it is a fifth of the members' fraud. Without it, the steps oscillate with a period
of about 14 rounds, between .825 and .805. The validation rows fall by about .02 too, which the selection takes for sampling error with 223 fraud rows. A plateau
is a gain below a limit, so a fall ends each phase, and a job can end in a trough.

| Seeds 0 to 11 | Final AUC below the job's best version |
|---|---|
| Equal rows share a part | .008, .016, .016 and .022 in four seeds; at most .002 in the others |
| The same rows, divided at random | At most .001 in all |

Dividing equal rows would put one transaction's copies into both parts, and change the split of stored models, so it was not done. With an `id_column`, distinct
transactions are divided by their IDs.

## Two causes

The frequent row's score was traced in each round.

1. **The descent oscillates.** The curvature lacks that row, and `U`, which stands for such rows, is too small for one so concentrated.
2. **Refinement's first step can drop its score** by 6 or more, from above all legitimate rows to below most. The report AUC falls to .58, and the validation AUC rises.
   The trust region has no similar row. The next rounds repair most of it, but the job may end or select a version meanwhile.

| Option | Result |
|---|---|
| The frequent row's values, without its label, join the curvature rows | 2 of 6 seeds still lost over .005 |
| The outer product of the discrepancy joins the curvature, times 1 or 4 | Far worse: 8 of 12 jobs ended at .55 to .74, because the row was no longer learned |
| No screening | The worst of 6 lost .006, so screening is not the cause |
| `U` times 4 in every job | None of 22 seeds lost over .002. But a cold start's recall of a new pattern fell from .58 to .51 |
| The same after any fall of .002 and one standard error | None of 18 seeds lost over .004. But three tests of new patterns, warm starts and attacks failed, and one `instant_scams` network lost .006 |
| **Only after two such rounds of a late descent, and with under 500 validation fraud rows** | None of 12 seeds lost over .002, and those tests pass |

Those seeds tuned the rule. On seeds 201 to 215, which did not, **the gain is small**: the mean final AUC rose from .8227 to .8252, and the median from .8268 to .8270. Two jobs ended over .005 below their best
version, instead of three, and the worst has .8059 instead of .8043. Both show the second cause, and one of them had not lost before. The members' shared scores would show that cause a round later,
but hostile members could then force rejections, so it was not built.

**Failed attempt: dividing a frequent fraud row between the parts.** It removes the loss: on seeds 201 to 210, the default job's worst was .002 below its control, against .012 and .016 in two seeds without it.
But a table cannot show whether members hold that row. With a burst of equal rows that only the table has, as a fifth of its fraud, the job learned the burst from the reference. Its score then exceeded over 99% of the
legitimate rows instead of 35% to 47%, and the recorded AUC was .74 instead of .58 to .62 (five seeds). A wrong figure is worse than the loss, so it was not kept.

**Tests.** `test_clipping_costs_little_auc_with_frequent_rows_in_one_grid_cell` again limits each of seeds 0 to 4. `tests/known_issues/test_frequent_fraud_row.py` has the second cause.

**Cost.** In one of eight pairs of jobs, a new pattern's recall fell from .60 to .57. The three window tables have more validation fraud rows, so the rule does not apply to them.
