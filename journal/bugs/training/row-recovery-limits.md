# The sums of many jobs can reveal rows (open)

**Found by** the privacy benchmarks; see [row-hiding-limits.md](../../decisions/row-hiding-limits.md). `tests/known_issues/test_row_privacy.py` has the expected failure.

## Thirty jobs with different seeds

The limit is 0.2% of the rows. [The noise for real rows](noise-for-real-rows.md) lowered one fit from 9 to 4 of 4,000. These fits are on a fresh table, with `synth --seed 71`:

| `sum_noise` | Recovered of 4,000 | Within twice the error limit | Lowest error |
|---|---|---|---|
| 1 | 5 | 45 | 0.20 |
| 1.4 | 2 | 23 | 0.22 |

So the default is within the limit on both tables. **More noise failed to close the leak:** twice the variance only halved the counts, and a smaller rise had cost 0.0007 AUC.

No fixed noise can close it. Each job's noise is new, so `n` jobs leave `1 / sqrt(n)` of it. Repeating the noise is worse, since it cancels in the difference of two sums.
Only a limit on the jobs per row would help, which is a privacy budget that this design does not have.

[noiseless-sum-limit.md](noiseless-sum-limit.md) covers the sums without noise.
