# A member that misses the counts loses its merchants

**Open.** No method that opens each fold once restores them in full.

- **Found by** the model developer of [the counting schedule](../../decisions/counted-values.md#members-that-miss-a-counting-round).
- **Cause.** The counts wait for a limited time. A second sum of a fold would differ from the first by exactly the late member's values, so no fold is counted again.
- **An attempt:** count two folds on time, and reserve the third for the member's return. I measured its best case, in which the member returns at once, with the postponement turned off.
  These are three equal members whose only signal is their own merchants, on three seeds.

| One member is | AUC |
|---|---|
| Present | .860, .862, .856 |
| Absent for half of the stage, today | .783, .788, .780 |
| Counted only in the reserved fold | .828, .833, .834 |

It restores about 60% of the loss, and leaves five times the test's limit of .005. It also needs a second set of counted columns, and a job whose member never returns would lose a third of its counts. So it was not built.

- **Not possible:** a longer wait only moves the limit, and the stage gains little without the counted columns. A cold start has no parent whose counts it could use.
- **Not tried:** recovering a sum that a crash loses, if one of its members then leaves. The leader would have to commit its masked total before the helper answers, which adds a large log entry to each count.
- **Tests.** Both are expected failures in `tests/known_issues/test_missed_counts.py`.
