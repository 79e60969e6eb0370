# An honest job skipped a true third of its counts

- **Found by:** an independent model tester of the [first fix for flipped counts](../screening/flipped-count-passes-screening.md), on real processes. No release had that fix.
- **Symptom:** 40% of four honest members' fraud rows were a burst at one merchant, with two distinct rows. The AUC on other rows fell from .8908 to .8636. With 60 distinct rows, it stayed at .890.
  In process, the skip cost .000 to .014 with such bursts, and .009 if a member with 45% of the rows left before the third count.
- **Cause:** the rule compared the folds' overlaps, and assumed equal folds. But equal rows share a fold, and folds can have different members.
- **Fix:** the rule's replacement skips a fold only if the step rows are ranked better without it. The same job then had .8881, against .8903.
- **Test:** `test_fold_without_the_rows_of_a_burst_is_not_skipped`. One of its three cases fails with the overlaps.

A skipped fold also costs more than was known. On this table, leaving out the third fold changed the AUC by -.004 without a burst, by -.012 with either of two such bursts,
and by -.006 to +.005 in three other variants. These are single runs in process. The case of a [crash](../rounds/closed-count-required-its-members.md) remains open.
