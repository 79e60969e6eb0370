# A cold start's first weights came from the reference rows without noise

**Found by** a model code reviewer. No fit had been tried.

**Symptom.** `benchmarks/privacy/initial_recovery.py` fits rows to the [initial steps'](../../decisions/initial-steps.md) gradients. That is more than a member has, which
receives only the weights after them. Of 1,273 fraud step rows, it recovered none from one job (lowest error 0.72), and 5 from 30 seeds: 0.4%, against a limit of 0.2%.

**Cause.** Only members' sums were clipped and had noise.

**Fix.** The initial steps follow the same rule. Their noise is seeded with a digest of the rows, which members lack, so the first snapshot stays reproducible.
The same fit now recovers none (lowest error 0.60). An observer that has all other step rows could still confirm a guess of the last one.

**Test.** `test_initial_steps_have_noise_that_members_cannot_reproduce`.

**Cost.** Five seeds on 12 members with 4,000 fraud rows, in process. The steps gain less, so a job reaches a fixed AUC later. That time was not measured.

| Median (worst) | Before | After |
|---|---|---|
| AUC after round 1 | .9182 (.9171) | .9150 (.9112) |
| After round 5 | .9337 (.9332) | .9306 (.9287) |
| Final | .9426 (.9424) | .9428 (.9418) |
| Rounds | 23 (27) | 23 (25) |

**A side result.** A first version also gave jobs with `sum_noise = 0` the secret seed, which changed only their random input noise in these steps.
`test_mean_loss_to_shared_noise_meets_the_goal` then measured 0.0068 against its goal of 0.005. Those jobs are now unchanged, but that test's result depends on the random stream.
