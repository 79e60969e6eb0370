# The sums reveal a frequent row more precisely than its grid cell

> Superseded in whole or in part by [Equal rows count as transactions](../../decisions/transactions-as-the-privacy-unit.md).

- **Found by** an independent model tester. Open.
- **Symptom.** Six members share a burst that the held-out table lacks, in six continuous columns. A fit used one default job's committed broadcasts, fraud sums and reference rows.
  Its RMS errors on three seeds were 0.09, 0.11 and 0.18, against 0.31, 0.15 and 0.31 for the rounded row. `row_recovery` counts an error below 0.25 as a recovery.
  With the burst at one member, the same fit was worse than the rounded row on both seeds.
- **Cause.** The [quantized term](frequent-rows-with-clipping.md) has the cell's direction, but its magnitude follows the exact row's score. Each round gives that score under other weights.
- **Test.** `tests/known_issues/test_frequent_row_privacy.py` recovers the category and the rounded numbers. No test has the fit within the cell.
