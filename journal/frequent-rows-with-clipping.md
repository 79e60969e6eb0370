# Equal legitimate rows collapsed training without reference rows

- **Found by** an independent model tester. With 60% of the legitimate rows on a few fares and `reference_fraction = 0`, the AUC was .58 to .64, against .82 in 0.3.0.
- **Cause.** [A row's copies share one norm limit](noise-for-real-rows.md). A few fraud copies reach theirs, and cancel any count of legitimate ones.
  The curvature still counted every copy, so the row's score hardly moved.
- **Fix.** While the legitimate sum is clipped, a frequent fraud row's total weight falls with its count, and the curvature counts at most 32 times the mean
  copy count. Copies still share one limit, and the noise rule is unchanged. This is a bias toward low scores, because the sums hold no counts.
- **Test.** `tests/training/test_frequent_rows.py`. The tester's script gives .849.

| Mean AUC (worst) of five seeds, in one process, four members | Before | After |
|---|---|---|
| 60% equal, no reference | .699 (.592) | .852 (.848) |
| 25% equal, no reference | .768 (.754) | .822 (.812) |
| 60% equal, default settings | .851 (.844) | .854 (.847) |
| 27 distinct rows, no reference, three seeds | .596 (.586) | .586 (.558) |

- **Cost,** from one seed, before rows of up to twice the mean count were exempt. With 50% of the fraud rows and 25% of the legitimate rows on the fares,
  the AUC without a reference fell from .828 to .776; with default settings it rose from .850 to .854. With 30 members and default settings, it fell from .858 to .854.
  The leader counts copies in each round with a clipped legitimate sum. That time was not measured.
- **What remains.** Without a reference, 27 distinct rows give .586, against .640 with one. The recall at 0.1% with 60% equal rows is .20, against .26.
- **Failed attempts.** Scores of distinct rows only gave .63, and the curvature limit alone .82. With fraud copies counted once, a second table fell from .78 to .75.
  Squared weights gave .56 on 27 distinct rows. Weighting mere pairs changed six rows of a test in `tests/screening/test_margin.py`, whose hostile members
  then kept .56 of their weight, over its limit of .5. That prompted the exemption.
