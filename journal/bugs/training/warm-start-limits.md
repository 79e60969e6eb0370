# Warm starts learn slowly, forget and drift (open)

**Found by** the quality benchmarks. [warm-start-anchor.md](../../decisions/warm-start-anchor.md) and [warm-start-drift.md](../../decisions/warm-start-drift.md)
have the earlier attempts.

| Symptom | Size |
|---|---|
| One warm start learns a rare new pattern only in part | About 70% of a cold start's recall, and a fifth with 30 rows |
| The anchor keeps only a part of an absent holder's pattern | Without the synthetic rows below, one job loses a third to over half of its recall |
| Ten warm starts on unchanged files lose AUC | Up to .006 in 0.3.0 |

**Tests.** Expected failures in `tests/known_issues/test_warm_starts.py`.

## Learning a new pattern

Month data, day 38 from day 32, tuning seeds 1-3. A cold start has a recall of .41 to .44. No variant was adopted, because each gain is within the seeds' spread.

| Change | The pattern's recall |
|---|---|
| None | .30, .33, .30 |
| Legitimate rows keep a fraud row's share also in a sum without noise | .28, .35, .33 |
| A momentum of 0.8; half the damping and 0.7 | .29, .39, .31; .29, .41, .33 |

With 30 rows in the tests, neither a momentum of 0.8 nor half the damping moved the recall in three of four seeds (.03, against about .23).

## Synthetic rows for an absent holder

The anchor needs rows near the pattern, and the reference has few. `synthetic_anchor.py` redraws about eight continuous inputs of reference rows, keeps those with
high scores, and penalizes their decline. On the tuning seeds, a parent of about .42 kept .31 to .37 without them, and .40 to .49 with them.
In the tests, .58 fell to .40 without them, to .44 with twice the anchor's weight, and to .51 with them.

It applies only after a round that lacks enrolled holders of over 1% of the fraud rows. In every warm start, it cut one of three seeds' newly learned recall from .30 to .20.
A revoked member does not count, because its pattern may be false. So a removed holder's pattern is still forgotten, as is one in categories alone.

| Month data of seed 7, seeds 801-805: median (worst) | Without | With |
|---|---|---|
| The pattern's recall without its holder; the parent has .26 (.23) | .19 (.13) | .24 (.20) |
| That job's next-day AUC; report AUC | .9313 (.9298); .9449 (.9410) | .9334 (.9283); .9436 (.9425) |
| The newly learned recall while another holder is absent | .31 (.28) | .32 (.28) |

- **Test.** `tests/training/leader/test_synthetic_anchor.py`.
- **Cost.** Up to 8 KB of state, and 2,560 more rows in each such round's preparation. While a holder is absent or slow, a false pattern is kept as well. Neither the time nor that was measured.

## Drift

On day 40 of the month data, ten warm starts changed the report AUC by -.0029 and -.0007 (seeds 301 and 302). On the next day's 4,000 fraud rows,
the same chains *gained* .0058 and .0056, also .007 without the new pattern, and the recall rose from .33 and .35 to .39. So the chain moves toward the members' rows,
and away from the older held-out table. In small chains, 20% of unreported fraud caused no drift, so label noise is not the cause there.
No small chain reproduced it, so the test shows only the mechanism: selection allows each job a loss of .002, and the first chain's validation AUC fell from .947 to .936.
No new fix was tried: stopping that movement would give up the next day's gain.

## Further attempts

The consortia of `tests/training/rare_pattern.py`; mean recall of seeds 11-15. A cold start has .26 with 30 pattern rows, and .58 with 150. No variant was adopted.

| Change of the warm start | Learned from 30 rows | From 150 | Kept without the holder |
|---|---|---|---|
| None; also selection of the newest accepted version | .05 | .56 | .32 |
| 24 rounds instead of 10 | .08 | .51 | .32 |
| Descent first | .05 | .56 | .31 |
| No anchor | .06 | .48 | .03 |
| No uncovered curvature | .05 | .57 | .31 |
| A fifth of the least damping gain | .05 | .55 | .31 |
| Ten times `L1_SMOOTHING` | .16 | .60 | .29 |
| The last three together | .18 | .61 | .24 |
| Synthetic rows in every job | .05 | .55 | .43 |
| The same with a weight of 1 | .05 | .54 | .46 |
| The parent is published if its validation AUC is higher, against drift | .03 | .24 | .38 |

**The L1 penalty is the main cause of the slow learning.** Its reweighted ridge is largest at the weights that the parent has removed, which a new pattern needs.
More smoothing also helped four warm starts on unchanged `synth` files: they ended at .9488 and .9489 instead of .9467 and .9458, from .9483 and .9479.
But it forgets more, and neither goal of 90% is reached. Its effect on wide tables, the month data and the margins against hostile members was not measured.
Synthetic rows in every job would also keep a revoked member's false pattern.
