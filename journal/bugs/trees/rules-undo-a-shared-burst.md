# The rules undid a burst that many small members share

- **Found by** a model developer, who ran a test on [other random streams](../testing/seed-dependent-tests.md).
- **Symptom.** Thirty honest members have 50 fraud rows each, and 40% of them are a burst that the reference lacks. The network reached an AUC of .88, and the job published .70.
- **Cause.** The sums' noise leaves the members' rows a share of 1.4% to 2% in each mean. So the rules fit the step rows, where only legitimate rows resemble the burst. Its mean rank fell from .78 to .49 in five rounds,
  while the validation AUC rose by .004. With `sum_noise = 0` the share is 56%, the rules raise the burst's score, and the job has .886.
- **Wrong guess.** That the rules caused the whole fall. The network stage's selection had already returned to a version with .78. That part is open.
- **Fix.** The leader compares the members' shared fraud scores before the first rule and in the last round, as ranks among the legitimate validation rows. The validation rows' own change is subtracted, with the
  same clamp and noise. The job keeps its network if the members' rows lose more AUC than the validation rows gain.
- **Hostile members.** The loss leaves out three standard errors, and the 5% of the members that add most to it. The scores of a batch under 32 rows are mixed with its group's, so each of them counts as a whole false loss.
  So false scores can hide a loss, which is the old behavior, but cannot create one.
- **Rejected without a run.** A larger share for the members' sum where it differs from the step rows. Screening cannot see an offset within that noise, so hostile members would get the same share.
- **Cost.** Six bytes per member in each boosting version's state, before compression. A job that falls back also loses what the rules gained on other rows.
- **Tests.** `test_rules_do_not_undo_a_burst_that_many_small_members_share`, and `tests/training/boosting/test_member_loss.py` with false scores.

| Jobs | The network's AUC | Before | After |
|---|---|---|---|
| The reported stream | .782 | .700 | .782 |
| Eleven other streams | .867 to .892 | .855 to .888 | The same. Two lose .011 and .019, which the scores cannot prove |
| A burst at -2 instead of -3, six tables | .677, and .835 to .859 | .581 to .734 | The network's |
| `bank_pilot`, seeds 7101 to 7105, median | .9299 | .9349, with a recall of .236 | The same |

The check changed none of the 53 other small jobs in the tests of the stage and of its screening.

## An independent check

A model tester logged each job's bound and its limit, which is twice the validation gain. A job drops its rules if the bound exceeds the limit. Each case had one seed.

| Jobs | Result |
|---|---|
| 32 in process with 3 to 100 members, of which 5%, rounded up, forge scores: before the first rule, in the last round, or both. They include a dominant member and mixed small batches | None falls back. The forged loss is up to .74, and the bound is at most -.013 |
| Two of `simulate` on `bank_pilot` with forged scores and inflated counts, one with a killed leader and one with an offset | Both keep their rules, with a bound of -.017 and -.016 |
| 89 honest ones in process: drift, late and wrong labels, investigation units, slow and absent members, wide tables, all five objectives | None falls back. The nearest is .006 under its limit, with two network rounds and wrong labels on half of the members' fraud rows |
| `bank_pilot`, rules-40k, `card_window-900k`, `card_window` and `instant_scams` | The bounds are -.018, -.031, -.016, -.020 and -.025, and the limits .007, .065, .020, .029 and .046 |
| The burst in `simulate`, with a killed leader in the stage | It falls back, from .632 to .761, without a violation |
| Real processes with members of 0.5.0: a job of 0.5.0 is upgraded in the stage. A warm start then gets an enrollment, a revocation and a failover there | Both keep their rules. The upgraded job has no earlier scores, so it skips the check |
| 20,000 members, on synthetic segments | The state grows by 38 kB after compression, and the float16 shares add up to 1.00000 |

- **It found a false reason in the report.** `job report` said that rules did not validate better, although they had gained .02. No version records the reason, so the text now names both.
- **It found one cost.** If the burst has ended, the fall-back is wrong. With a report table that lacks it, four seeds had .764 to .767 instead of .800 to .807, and a recall of .007 to .014 instead of .019 to .025.
  The leader gets the same inputs in both cases, so no rule can serve both. The check stays, because on those seeds the members' rows lose .13 to .27 if the burst continues.
- **The check has no effect** if the members with fraud scores are at most 5% of the enrolled ones, and little if most have under 32 scores. Such jobs behave as before.

## Still open

- **The network's selection drops the burst.** The validation rows lack it, so learning it costs them a little AUC. One table's network had .85 in its last round, and the stage ended with version 5, at .68.
  The same comparison could select the newest version. It was not tried, because the manual promises an end near the best validation AUC.
- **One member's pattern** has the same cause, and the fix does not cover it, because that member may be hostile. With 200 of 3,800 fraud rows, the members' share is 12%. On two seeds, the pattern's AUC went from .85 to .79
  and from .86 to .80 with a slow holder, and fell by .01 with a prompt one. Without noise the share is 84%, and the pattern ends at .90 to .92.
- **Tests.** Expected failures for [weakened patterns](../../../tests/known_issues/test_weakened_patterns.py) and [an ended burst](../../../tests/known_issues/test_ended_bursts.py).
