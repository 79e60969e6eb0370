# Sums and first weights can reveal rows (open)

**Found by** the privacy benchmarks and a code review; see [row-hiding-limits.md](row-hiding-limits.md).

| Symptom | State |
|---|---|
| One replica's sums of 30 jobs with different seeds reveal fraud rows | With [the noise for real rows](noise-for-real-rows.md), one fit recovered 4 of 4,000, instead of 9 |
| Sums of 24,000 rows or more have no noise | An earlier fit recovered 36 rows. No fix was tried |
| A cold start's first weights come from the reference rows, without noise | No fit and no fix was tried |

**Tests.** None. Only long fits show these, and the first takes 20 minutes.
