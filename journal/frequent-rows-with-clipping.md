# Clipping hides how frequent a row is

- **Found by** two independent model testers. With 60% of the legitimate rows on a few fares and `reference_fraction = 0`, the AUC was .58 to .64, against .82 in 0.3.0.
  With 40% of the fraud rows equal, 150 held-out fraud rows and default settings, it was .85 to .86, against .88.
- **Cause.** [A row's copies share one norm limit](noise-for-real-rows.md), so that the noise hides each distinct row. The sums then hold no counts:
  a few fraud copies cancel any number of legitimate ones, and a burst weighs as much as one row. This is a cost of that fix.
  A sum that showed a row's count would also reveal the row.
- **Still open.** `tests/known_issues/test_frequent_legitimate_rows.py` and `test_frequent_fraud_rows.py`.

| AUC, mean (worst) of five seeds, in one process | Default | `sum_noise = 0` |
|---|---|---|
| 60% of the legitimate rows on fares, 2,000 held-out fraud rows | .857 (.848) | .859 (.851) |
| The same with `reference_fraction = 0` | .795 (.776) | .857 (.851) |
| 40% of the fraud rows equal, 150 held-out fraud rows | .851 (.813) | .891 (.867) |
| The same with `reference_fraction = 0` | .736 (.693) | .881 (.866) |

## Failed attempts

- **Less weight for frequent fraud rows,** with the next attempt. It raised the first tester's table from .699 to .852, and was undone:
  it only moved the loss. With default settings, the second tester measured gains of up to .018 and losses of up to .048; without a reference, a loss of .17.
- **A curvature that counts at most 32 times the mean copy count.** It gave .82 on the first tester's table, but changed no mean above by over .006.
- Scores of distinct rows only gave .63. With fraud copies counted once, a second table fell from .78 to .75. Squared weights gave .56 on 27 distinct rows, against .596.

**Untried.** Exempt the rows that are also frequent in the held-out table, which the replicas already know.
