# An evaluation counted the held-out table's reference rows

- **Found by** a review of the documented limits.
- **Symptom.** A member's new file had rows of the held-out table. Half of them had trained, and all counted.
- **Cause.** Members note only their own trained rows.
- **Fix.** The task has a filter of the job's trained fraud rows. A member leaves out a file whose new fraud rows match significantly more often than chance, by at least 2% of them.
  With IDs, both the ID and the values must match, each in a filter of 10%. So IDs that two sources share by accident have no effect.
- **Rejected without a run.** Exact hashes would let a member confirm a guessed transaction. Leaving out every match would lose 1% of the fraud rows of every evaluation. The split rule needs columns that a member may lack.
- **Test.** `test_file_with_reference_rows_is_left_out`, `test_file_of_the_held_out_table_is_left_out`.
- **Left.** Under about ten trained fraud rows in a file, or under 2%, are not found. No filter that hides its rows can show them. Nor are the rows that only an ancestor's held-out table had.
- **Cost.** Such a file's other rows do not count. The task grows by 4 bytes per hash, up to 512 kB.
