# A large job keeps a diverging step, and ends its descent on it

- **Found by:** a [run on three sites](../../decisions/three-sites.md), whose network oscillated, stopped at round 21, and missed its target.
- **Symptom:** in process, on `card_window --rows 1200000 --members 30 --seed 21`, six of eleven seeds had a descent step with a clear loss, of up to 0.009 validation AUC.
- **Cause:** a step was rejected only beyond 0.002 plus three standard errors, which is about 0.009 there. Once it was adopted, later rejections returned to the diverged
  weights. The fall counted as the descent's plateau, and refinement, with ten times the damping, recovered only a part.
- **Fix:** in a large job's descent, a step is rejected at the limit of the selection: 0.002, and 1.5 standard errors. Other jobs are unchanged.

The network's test AUC and recall at 0.1%. Seeds 2 and 4 were used to choose the fix, and the seeds that are not listed are identical.

| Seed, of 2 to 12 | Before | **The stricter limit** | Refinement starts from the selected version |
|---|---|---|---|
| 2 | .9301; .246 | .9308; .255 | .9309; .255 |
| 4 | .9290; .239 | .9315; .258 | |
| 6 | .9304; .255 | .9315; .262 | |
| 9 | .9306; .251 | .9318; .265 | |
| 11 | .9312; .257 | .9316; .254 | |
| 12 | .9304; .248 | .9313; .263 | |
| 4, with its boosting stage | .9444; .361 | .9451; .371 | |

Four seeds of `instant_scams --members 50 --seed 21` were identical.

- **Not adopted:** restarting from the selected version, which needs a second mechanism and wastes the rounds between the divergence and the plateau.
- **Cost:** one rejected round in such a job. The limit [ends with the first rejection](strict-descent-stops-a-new-pattern.md).
- **The other miss,** a [job that discarded its rules](../../decisions/window-timing.md), also had a weak network. It ran before the
  [boosting stage's divergence](../../decisions/absent-members-in-rules.md#a-test-in-every-round) was fixed, and before a stage could return to its best version. That would explain
  it, but its files are gone, so this is not shown.
- **Tests:** `test_strict_validation_rejects_a_loss_that_prevents_the_selection`, `test_only_the_descent_of_a_large_job_is_validated_strictly`.
