# Tables in which no value had changed were refused or halved

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester of [model-file-misses-changed-rows.md](model-file-misses-changed-rows.md), which caused all but the last.

| Symptom | Cause | Fix |
|---|---|---|
| A file refused a sliding window with late labels (30 of 48), even its job's own table | Missing fraud rows and others in their period counted as changed. Dropped days have the most reported fraud, and late reports add some | The rule is removed |
| A day of new transactions was halved, and a warm start failed, with the card as `split_column` | One row per card made the card an ID, which two columns about the card confirmed | Only its name makes a column an ID |
| A file refused a new sample of the same days with row numbers | Missing rows whose IDs were all present counted as changed, but other rows had those numbers | The rule is removed |
| A file halved or refused a new day whose IDs restart at `TX000001` or `100001` | Sorted columns such as `hour` confirmed any ID but 1 to 16 | They confirm an ID only if tags show that it is stable |

- **Failed attempt:** the third rule, limited to IDs that tags confirm, still refused an export that has the same fraud rows first,
  then a new legitimate sample, and IDs from `TX000000`.
- **Not tried:** the first rule for wholly shared tables only. It would still refuse a table whose fraud rows are other transactions.
- **Tests:** `tests/data/test_unchanged_tables.py`.
- **Cost** (`tests/known_issues/test_member_model.py`): in a narrow table, a file again misses a change of the fraud rows alone,
  of the only continuous column, or of all shared rows if `split_column` is not named as an ID or only a fifth is shared.
  A version number detects those tests' changes, except that of 15% of the rows in the only continuous column.
- **Open:** with one row per card and the card as `split_column`, columns about the card can form a key, so recurring cards count as shared rows.

Another independent model tester then found four cases on tables built for them. `tests/data/test_sparse_and_sorted_tables.py` has the second and third.

| Case | Cause | New with this fix |
|---|---|---|
| A member's file gave 34 to 36 fraud rows, if five functions of `amount` are filled almost only in fraud rows | Under 32 sampled rows have them, so they count as independent. [Fixed](fraud-only-columns-reveal-rows.md) | Yes |
| A wide table's file misses a changed column | One sparse column equals 17 others where it is filled, so their groups merged. They now merge only in the rows that have the sparse column | Yes |
| In a table sorted by card, a file misses changed rows despite `split_column` | Sorted columns no longer confirmed the ID. They now do if the timestamps recur too, and the ID is `split_column` or no counter | Yes |
| A warm start fails on new rows, if IDs restart and each card has a fixed number of sorted rows | The match of cell bits trusted sorted columns; [fixed](time-sorted-sample-refused.md) | No, but 0.3.0 runs it |
