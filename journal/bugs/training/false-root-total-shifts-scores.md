# A false 2% of the root's totals ended the boosting stage

- **Found by** the model that wrote the [correlation screen](../../decisions/correlation-screen.md), with an attack on the masses that this screen uses.
- **Symptom.** Five of 100 members lowered their fraud sums in the root's cells by 30%, and changed nothing else. They kept .88 of their weight. The stage ended after 26 of 103 rounds, and the job lost .0154 AUC, against a margin of .009.
  At 15% they kept their whole weight, and cost .0072. That changes the sum by 2%, which is within the step rows' sampling error, so no screen can find it.
- **Cause.** The step equalizes the classes by the root's totals, so every leaf got a residual of one sign. A leaf with nearly all rows had almost no curvature, so its step was up to 50 times that error. All scores then shifted in every round.
- **Fix.** The share outside a leaf counts as at least 0.4, instead of 0.02. That only damps steps. It halves the shift, and does not remove it.

| AUC on one seed; all honest: .852 to .854 | False root totals | False sums of large leaves |
|---|---|---|
| Before | .8387 | |
| Subtract the leaves' mean residual | .8535 and .8537, at other strengths | **.8417**; **.8419** |
| The larger of two siblings with over 80% of the mass negates the other's step | .8499 | .8527; .8533 |
| **At least 0.4** | .8518 | .8521 |

**The third row diverged.** Where such a pair left some rows out, the large leaf had its small sibling's curvature. An honest run fell from .74 to .29 AUC, which `test_partly_general_fraud_rate_is_used_and_weakened_for_training` caught.
With the larger of both curvatures it was stable in five runs, but its gradient is then not that of any loss, so it was not adopted. Mirroring only the children of the root left most of the shift.

- **Cost.** Where the noise is 3, 30 and 100 times a row's norm, the stage's mean gain over 12 seeds was .208, .045 and .005, against .208, .043 and .008.
- **Small jobs dropped their rules more often,** until [the limit became gradual](chance-rules.md#a-gradual-limit). An independent model tester ran `bank_pilot` in process, with 1,594 fraud rows and 300 in the reference. Over 23 seeds, it lost a mean of .0016 AUC against 0.5.0, with a standard error of .0007.
  Four seeds lost .006 to .011, and none gained over .0012. Three of the four were traced: the rules' validation gain was 1.4 to 2.0 standard errors, just under the 2 that keep them, and 2.1 to 2.6 with a least share of 0.02.
  One such `instant_scams` job gained .0055. No test shows this, because each seed is that close to the threshold.
- **Failed attempt.** The least share then applied only to the curvature, and not to the variance that shrinks a leaf. On ten seeds of that job, forked after the network stage, the mean AUC was .9324, against .9326 without the change,
  and .9323 with a least share of 0.02 in both. No seed differed by over .002, so these runs did not show the loss either.
- **Test.** `test_small_relative_error_of_the_fraud_sums_has_a_bounded_effect`, for errors in the root, in all leaves, and of random signs.
