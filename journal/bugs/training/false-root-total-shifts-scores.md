# A false 2% of the root's totals ended the boosting stage

- **Found by** the model that wrote the [correlation screen](../../decisions/correlation-screen.md), with an attack on the masses that this screen uses.
- **Symptom.** Five of 100 members lowered their fraud sums in the root's cells by 30%, and changed nothing else. They kept .88 of their weight. The stage ended after 26 of 103 rounds, and the job lost .0154 AUC, against a margin of .009.
- **Cause.** The step equalizes the classes by the root's totals, so every leaf got a residual of one sign. Equal values for both children of the root change no ranking, so that direction has no curvature.
  On a test table, an error of 2% moved all scores by about 0.2 per round. That is within the step rows' sampling error, so no screen can find it.
- **Fix.** If two siblings have over 80% of the mass, the larger takes the negated step of the smaller. For true sums without noise, that is the step that it had.

| AUC on one seed; all honest: .852 to .854 | False root totals | False sums of large leaves |
|---|---|---|
| Before | .8387 | |
| Subtract the leaves' mean residual | .8535 and .8537, at other strengths | **.8417**; **.8419** |
| A large leaf's curvature is at least 0.4 of its mass | .8518 | .8521 |
| **The sibling's sums** | .8499 | .8527; .8533 |

The third row would slow every split of the root. The last row's figures are of a first form, which kept the large leaf's own test of its mass against the noise, and failed `test_strong_noise_does_not_harm_the_network`.
Mirroring only the children of the root itself left most of the shift, because other probes can cover nearly all rows too.

- **Cost.** Where the noise is 30 and 100 times a row's norm, the stage's mean gain over 12 seeds was .038 and .005, against .043 and .008. At 3 times, it was .208 in both.
- **Test.** `test_small_relative_error_of_the_fraud_sums_barely_changes_the_scores`, for errors in the root, in all leaves, and of random signs.
