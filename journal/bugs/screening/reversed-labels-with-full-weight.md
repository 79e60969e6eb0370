# Reversed labels stayed unnamed while their member kept its weight

- **Found by** a model developer, while writing the expected failure for 33 fraud rows.
- **Symptom.** If a quarter or half of all fraud rows resemble legitimate ones, a member with reversed labels was not named in five rounds, even with 300 rows of each class.
- **Cause.** Reversed scores were evidence only in rounds in which a screen had lowered the member's weight. On such a table they hardly bias the sum.
- **Fix.** They are evidence whenever any screen is on. A named member keeps at most 15/16 of its weight, so that the finding's `clipped` is true.
- **Test.** `tests/screening/test_reversed_labels.py`.
- **Cost.** None was found: 30 all-honest jobs on ten public tables named nobody.
- **Open.** With 33 fraud rows and half of them overlapping, the reversal is often below the required z-score. See `tests/known_issues/test_unnamed_members.py`.
- **Caused by this fix, and open.** An independent model tester's honest holder of a pattern whose fraud rows score slightly below its legitimate rows
  was named in 16 of 24 versions, with an unchanged AUC (`tests/known_issues/test_honest_pattern_holder.py`). With a stronger pattern, it was named before the fix too.
