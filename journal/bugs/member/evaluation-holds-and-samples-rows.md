# An evaluation held all rows in memory, and then counted a sample

**Found by** two independent model testers. A member with 24 million new rows peaked at 3.0 GiB. Above 4,194,304 rows of a class, the thresholds' figures came from a sample, and were stated as exact.

**Cause.** The member kept every row to merge IDs and to count again under finer bins. The sample kept its counts within the range check, whose random vectors covered every bin.

**Fix.** `member/row_store.py` writes the legitimate rows to unnamed files beyond 64 MiB, in buckets by ID, and merges about a million at a time. The range check's vectors now have only the amounts, and the differences
between the segments' totals and their bins, so an honest product does not grow with the rows. The screener's sets still check every bin. A refinement is counted outside the event loop.

Rejected without a run: counting into fine bins while reading cannot retract a row that a later chargeback replaces, and 13 bytes per row in memory still grow.

**Result.** A member of 5 columns peaked at 448 MiB with 24 million new rows, and at 454 MiB with 40 million (one run each). With 300 members of `card_window`, 290 of which had rewritten their file,
the counts and the thresholds' figures equalled NumPy's, and the AUCs of all rows and of 8 segments were within 8e-6 of scikit-learn's.

**Cost.** 18 bytes of disk per row during the evaluation. A member of 0.5.0 above the old limit is excluded, because its sample no longer matches its declared rows.

**Test.** `test_stored_rows_give_the_counts_of_the_rows_in_memory`, `test_memory_does_not_grow_with_the_legitimate_rows`, `test_large_class_is_counted_exactly_and_passes_the_range_check`.
