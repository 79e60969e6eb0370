# The sums of many jobs can reveal rows (open)

**Found by** the privacy benchmarks; see [row-hiding-limits.md](row-hiding-limits.md). `tests/known_issues/test_row_privacy.py` has the expected failures.

## Thirty jobs with different seeds

The limit is 0.2% of the rows. [The noise for real rows](noise-for-real-rows.md) lowered one fit from 9 to 4 of 4,000. These fits are on a fresh table, with `synth --seed 71`:

| `sum_noise` | Recovered of 4,000 | Within twice the error limit | Lowest error |
|---|---|---|---|
| 1 | 5 | 45 | 0.20 |
| 1.4 | 2 | 23 | 0.22 |

So the default is within the limit on both tables. **More noise failed to close the leak:** twice the variance only halved the counts, and a smaller rise had cost 0.0007 AUC.

No fixed noise can close it. Each job's noise is new, so `n` jobs leave `1 / sqrt(n)` of it. Repeating the noise is worse, since it cancels in the difference of two sums.
Only a limit on the jobs per row would help, which is a privacy budget that this design does not have.

## Sums of 24,000 rows or more have no noise

An earlier fit recovered 36 of 24,000 rows in 8,000 steps, which is 0.15%. **A new fit recovered 76 of 24,500, which is 0.31% and misses the limit.** Of those, 65 are
among the hardest 5% of the rows, and the lowest error is 0.11. It used 180 sums of 30 seeds, 8,000 steps and `--dampings 0.3 0.1`. The table was
`synth --members 200 --rows 1000000 --fraud-rate 0.0245 --seed 72`, with its largest member split in two so that every row was in every sum.

No fix was tried. The next step is a higher `NOISELESS_ROW_COUNT`, with fits at 24,000 rows and at the new count; this one took 20 minutes on three cores.
Until then, `sum_noise = 2` gives noise to sums of up to 48,000 rows.
