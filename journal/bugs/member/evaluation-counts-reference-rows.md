# An evaluation counted the held-out table's reference rows

- **Found by** a review of the documented limits.
- **Symptom.** A member's new file had rows of the held-out table. Half of them had trained, and all counted.
- **Cause.** Members note only their own trained rows.
- **Fix.** The task has a filter of the job's trained fraud rows. A member leaves out a file whose new fraud rows match significantly more often than chance, by at least 2% of them.
  With IDs, both the ID and the values must match, each in a filter of 10%. So IDs that two sources share by accident have no effect.
- **Rejected without a run.** Exact hashes would let a member confirm a guessed transaction. Leaving out every match would lose 1% of the fraud rows of every evaluation. The split rule needs columns that a member may lack.
- **Test.** `test_file_with_reference_rows_is_left_out`, `test_file_of_the_held_out_table_is_left_out`.
- **Left.** Under about ten trained fraud rows in a file, or under 2%, are not found. See below.
- **Cost.** Such a file's other rows do not count. The task grows by 4 bytes per hash, up to 512 kB.

## The tables of ancestors

- **Symptom.** The filter had only the version's own table. With nine ancestors on sliding tables, a member counted 1,300 fraud rows, of which 200 were new.
  That needs old rows in a file that no job has had, as at a new member.
- **Fix.** The leader reads each ancestor's record, and the task has a list of filters, each with the columns under which its job hashed the rows. Consecutive tables share a filter up to twice their size.
- **Rejected without a run.** One filter of all tables needs longer prefixes. With a year of 14-day tables, a member that kept an earlier task could confirm a guess about 26 times better, and chance matches would grow as much.
  A filter of only the hashes that no newer table has would part a row's ID from its values if IDs are reused.
- **Test.** `tests/member/test_ancestor_tables.py`. All five cases fail with the version's table alone.
- **Cost.** The task grows by 4 bytes per hash, about twice for each row, up to about 2.5 MB. Older ancestors beyond 524,288 hashes are not covered. Its start reads one record per ancestor.

## A few rows cannot be found

A member sees only whether a row matches. If it left out every match, the filter's 1% of false matches would leave every evaluation, so no result would be that of the new rows, and the row counts would show the operator each match.
With fewer false matches, the filter confirms a guessed transaction to every member. The log also has no hashes of the legitimate reference rows, so only a whole file can be left out.
