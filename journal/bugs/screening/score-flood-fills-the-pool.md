# Members' scores could fill the pool, or exceed a log entry

**Found by** reading: a model's code review calculated that 1,000 of 20,000 members with 4,096 scores per class exceed the 14 MiB of a log entry.
An independent model tester saw that 62 such members fill the default pool, which then kept only the lowest member indexes.

**Cause.** A version stored every score that it received.

**Fix.** `subsample_scores` keeps evenly spaced quantiles of the largest groups, until the version has at most `pool_capacity` and 2^20 scores.
Weights are unchanged, and screening still reads every score. The history checker has the same rule.

**Tests.** `test_scores_beyond_the_pool_capacity_displace_no_member` and `test_score_flood_of_the_largest_consortium_fits_a_log_entry`.

**Cost.** None below those limits. The layout of `pool_entries` is unchanged.
