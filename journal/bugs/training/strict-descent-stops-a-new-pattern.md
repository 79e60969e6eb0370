# The strict descent stops a large job from learning a new pattern

- **Found by:** an independent model tester of the [fix for diverging steps](diverged-descent.md), in process. No release had the bug.
- **Symptom:** on `card_window --rows 1200000 --members 30 --seed 21`, half of the members' fraud was replaced by legitimate rows with six inputs shifted by 0.3
  standard deviations. The held-out table lacked that pattern, and two of three cold starts hardly learned it.
- **Cause:** learning such a pattern costs some validation AUC in each step. The strict limit rejected 7 to 13 steps, and each rejection raised the damping.
- **Fix:** the strict limit applies only until the job's first rejection, which is all that a divergence needed.

The network's AUC and recall at 0.1%, on test rows with the members' mix of patterns:

| Seed | No strict limit | In the whole descent | **Until the first rejection** |
|---|---|---|---|
| 1 | .9593; .575 | .9513; .477 | .9600; .596 |
| 2 | .9574; .574 | .8796; .071 | .9583; .575 |
| 3 | | .8629; .078 | .9576; .577 |

With a stronger pattern in 30% of the fraud, the first two options differed by -.0012 and +.0014. Without the pattern, seed 4 keeps its gain, with .9314 and one rejection.
Seed 9 had .9310, and no longer any step with a clear loss.

- **Cost:** a second divergence in one job has the ordinary limit. `LearnerState` has a new field with a default.
- **Test:** `test_strict_validation_ends_with_the_first_rejection`.
