# Clipping hides how frequent a row is

- **Found by** two independent model testers. With 60% of the legitimate rows on a few fares and `reference_fraction = 0`, the AUC was .58 to .64, against .82 in 0.3.0.
  With 40% of the fraud rows equal, 150 held-out fraud rows and default settings, it was .85 to .86, against .88.
- **Cause.** [A row's copies share one norm limit](noise-for-real-rows.md), so that the noise hides each distinct row. The sums then hold no counts:
  a few fraud copies cancel any number of legitimate ones, and a burst weighs as much as one row. This is a cost of that fix.
  A sum that showed a row's count would also reveal the row.
- **A table of few coarse columns** has a second cause; a developer found it while checking honest jobs. The public table `labour` has 33,000 fraud rows, 580 of them distinct
  within members, and an AUC of .545 against .611 with `sum_noise = 0` (.485 against .603 with `reference_fraction = 0`). Its batches have few distinct rows, so they count as short and lose weight.
  All members then weigh about the same in both classes, which removes the signal of a column that differs between members.
  Generated coarse tables whose members have one distribution lost at most .003.
- **Still open.** `tests/known_issues/test_frequent_legitimate_rows.py`, `test_frequent_fraud_rows.py` and `test_coarse_columns.py`.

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
- **Digests of the held-out table's frequent rows in the broadcast,** whose copies members clip separately. With `reference_fraction = 0`, the two generated tables reached
  .870 and .851 (two seeds). `labour` reached only .565, or .567 with a regularization that counts those copies. Members could also enumerate the digests and so learn held-out rows.
- **The leader assigns the difference of the classes' mean coefficients to its frequent unlabelled rows.** With `reference_fraction = 0`, the fraud table rose from .708 to .871 and the fares from .781 to .851 (six seeds).
  It moves the loss: where members also hold a fraud burst that the held-out table lacks, that burst's weight goes to a legitimate row, for .766 instead of .843.

## Partial results

- **The sum weighs against the step rows only as much as its distinct rows.** Members send the same values. With default settings, `labour` rises from .545 to .612 and the fraud table from .846 to .873 (six seeds).
  The fares stay at .857, and six other public tables change by -.001 to +.002 (three seeds). It has no effect with `reference_fraction = 0`.
  It was undone, because it lost .01 to .16 with [repeated step rows](repeated-step-rows.md) and [patterns that only members hold](coarse-member-patterns.md).
- **A short batch keeps its weight.** `labour` has .607, and .600 with `reference_fraction = 0` (three seeds). But one member could then raise everyone's noise.
  A limit relative to the other members' row weights is untried.

**A test that passes only for its seed.** In `test_members_with_false_patterns_lose_most_of_their_weight_with_sum_noise`, seeds 0 to 7 give .41 to .85
against a limit of .5, so `tests/known_issues/test_false_pattern_seeds.py` shows the mean as an expected failure. This is a regression:
an independent model tester measured .13 to .32 with 0.3.0 on seeds 0 to 3.
