# An evaluation left out files that it could have counted

**Found by** an independent model tester of the fix that leaves out unreadable files. Release 0.5.0 counted both kinds.

| Trigger | Cause | Fix |
|---|---|---|
| An export appends one row while the member reads. It counted 100 of its 3,100 fraud rows, and the repeated evaluation failed because only that member differed | The file was left out as changed. Training reads changed files once more, but an evaluation did not | If a file is unreadable and the listing has changed, the member reads all new files once more |
| A member misses the warm start that drops a column, and its new files lack that column | Every column of the required note had to be in each file, even for rows with IDs | With IDs, only the ID is required. Such a file's rows without an ID are left out |

Without `id_column`, the second member at first still left out those files. Such a note now has a second hash per row, with 16 bits for each quarter of the columns, and a file is compared in the quarters that it has.
If the remaining columns have many equal rows, the rule for [chance matches](chance-matches-bias-evaluation.md) makes the member decline. That adds 8 bytes per noted row. Hashing the trained files again was rejected, because a sliding window has deleted some.
It also covers a column that the missed job made optional, whose absence had hidden a trained row.

**Test.** `tests/member/test_evaluation_reading.py`, and `test_rows_with_ids_need_no_column_that_a_missed_job_dropped` with its counterpart without IDs.

The test of consent now expects counts instead of a `ConsentError`. An independent model tester found it as strict: it requires the exact counts, and that the refused column is not read.
