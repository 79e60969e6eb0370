# True, written as -1, scored as false

**Found by** an independent model tester. Access and VBA write true as -1; 540 of 3,000 scores differed, with no message.

**Cause.** A number below the first knot encodes as that knot, and the column's shift was too small for a warning.

**Fix.** -1 is also a common code for unknown, so it has no single reading. Scoring now names the column and the remedy.

**Limits.** The scores stay as they were. The check uses the lowest of 16 quantiles, so it misses a rare flag. Members do not run it.

**Test.** `test_predict_warns_of_true_that_is_written_as_minus_one`.

**Cost.** Not measured.
