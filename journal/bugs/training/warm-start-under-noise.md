# A warm start lost its gain under sum noise

- **Found by** `test_consortium_trains_daily_through_revocation_and_failover[2]`, which failed in 1 run of 12.
- **Symptom.** With batches of 2,000 rows, a warm start's AUC fell by up to .017 around round 22, and reached the target later than a cold start.
- **Causes and fixes.**
  1. Damped steps average out the parent's noise. `has_large_gain` took that for a poor parent and resumed the descent. Now only a gain in the first four rounds does.
  2. Damping and penalties were sized for the held rows, but the noise is that of the batch. They now follow the batch of a noisy sum.
  3. `loss_scale` used the product of both classes' kept shares. Members clip after the other class's factor, so only the smaller applies.

The test's three jobs, in process. Slack is the warm start's AUC minus the target, over the versions that must meet it.

| Corrections | Failed runs | AUC: parent; warm; cold | Least slack |
|---|---|---|---|
| None | 3 of 24 | .8955; .9094; .9007 | -.0064 |
| 1 | 1 of 18 | .8943; .9105; .8996 | -.0014 |
| 2 | 2 of 16 | .9183; .9267; .9164 | -.0027 |
| 2 and 3 | 0 of 9 | .9224; .9314; .9173 | +.0010 |
| **All** | 0 of 7 | .9220; .9309; .9173 | +.0114 |

The real test then passed 27 of 27 runs at each stride, on a loaded machine. On the month data (seeds 301-303), one warm start's recall of the new
pattern was .26 before and .27 after, and its AUC .9310 and .9293. Ten warm starts on day 38's files changed the AUC by +.0041 (worst -.0020).
These runs include [the noise for real rows](noise-for-real-rows.md).

- **Failed attempts.** Without the other class's factor the test passes, but sums of all rows lose .007 AUC. Clipping before the hard negatives' weights changed nothing.
- **Tests.** That test, unchanged; `test_only_an_early_gain_makes_a_warm_start_descend`; `tests/training/contract/test_sampled_sums.py`.
- **Cost.** A warm start whose large gain comes late continues with damped steps.
