# Small sums were opened with too little noise

- **Found by** an independent model tester (the first three), and earlier reviews.

| Symptom | Cause | Fix |
|---|---|---|
| With one holder of 24,000 fraud rows, sums of 4,396 rows had no noise in any round | The leader multiplied held rows by the sampling rate, but a batch has at most 4,096 rows | The rule reads the plan's batches and coefficients, and scales with the heaviest row's weight |
| Ten copies of each row turned off the noise, and the clamp of legitimate scores | Copies counted once only up to 512 rows | A member declares all distinct rows, and a row's copies share one norm limit |
| Batches were public windows under the tail loss, and for a batch limited to 4,096 rows | Two code paths selected batches | One selector draws the indexes, and the hard negatives extend them |
| A round could have half of the variance, or none from 12,000 rows, and excluded members took their noise with them. A member that missed every second round repeated that | The check ran before screening, with a tolerance of one half | The screener closes a class whose final weights lack noise, and the helper refuses it. There is no tolerance |
| A first job with `rounds = 1` failed under generous ceilings | Its only round stayed closed | Such a round is neither a plateau nor a failure, and no job ends before another |

An exact rule would close every round that lacks a member, so the noise has a reserve of 10% of the rows, and a larger drop is remembered
for 16 rounds. A short batch loses weight in proportion. Otherwise one member could raise the heaviest row's weight, and so everyone's noise.

The first version kept the regularization of the held rows, and the large holder's AUC fell to .9188. It now follows the rows of the noisy sum.

| Cost; means of four seeds | AUC before; after | Rounds before; after |
|---|---|---|
| `synth`, 12 members, 2,000 fraud rows* | .9273; .9274 | 23; 23 |
| The same, and each member misses a tenth of the rounds* | .9253; .9264 | 23; 27.5, of which 2.25 stay closed |
| `synth`, 4 members, whose legitimate sum now has noise | .9340; .9372 | 24; 27 |
| One holder of 24,000 fraud rows, and three banks | .9475; .9424 (recall .190; .162) | 29; 30.5 |
| Three categorical columns, so 27 distinct rows | .6218; .6197 | 41.5; 48 |

\* Before the change of the regularization.

Small sums have 5% more deviation, and up to 41% more in a first round. The plan between replicas has three more fields. Speed was not measured.

**The month data paid more,** until [the noise screen's fix](../screening/noise-screen-lowers-honest-holders.md). Screening often clips its honest large members, which closes about two rounds per job, and the remembered drops raise the
deviation by about a fifth. Cold starts on day 38 have a next-day AUC of .9316 and a new pattern's recall of .32 (18 seeds; standard error .03), against
.9327 and .38 before (15 jobs). With neither the check nor the reserve, it is .36 (9 seeds). The worst of all runs had .9148 and .05, where the pattern's holder
was clipped for twelve rounds; the lowest recall before was .21. The long fit to 4,000 fraud rows recovers 4 instead of 9.

- **Failed attempt.** Remembering drops only after four of them doubled the closed rounds, for .9315 and .34 (18 seeds).
- **Not built.** Noise that the leader and the helper each add would save the closed rounds, but no checker could recompute the aggregate.
- The script for the copies expected scores in every version. A copy that skips closed sums, and allows at most 4 of 20, passes; one stayed closed.
- **Tests.** `tests/training/leader/test_opened_sums.py` compares the noise with the batches that members really used. The history checker's
  rule `sum-noise` verifies every opened sum of an audited run.
