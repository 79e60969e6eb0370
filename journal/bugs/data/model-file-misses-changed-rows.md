# A model file misjudged tables that its version judged correctly

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester of [lineage-digests-reveal-rows.md](lineage-digests-reveal-rows.md), which caused all three.
- **Partly undone** by [unchanged-tables-refused.md](unchanged-tables-refused.md): the second fix, and ways 2 and 3 below. The counts here precede that.

| Symptom | Cause | Fix |
|---|---|---|
| A narrow table with stable IDs was measured on trained rows after 15% of its rows, or all fraud rows, had changed | The file has no keys. Each column's cell bits were tested alone, among the chance matches of all digests. The sample of IDs has few fraud rows | See below |
| With `split_column`, a narrow table of changed rows counted as new | Only its name made a column an identifier | A `split_column` with one value per row is the ID, unless another column is named as one |
| A new day was refused if it had row numbers, `hour` and `local_hour` | In time order, equal row numbers have nearly the same hour | If a table has an ID from 1 to 16, columns that mostly equal the preceding row's do not confirm the IDs by themselves |

A file has no new field. It finds changed rows in three more ways:

1. A likelihood ratio over all columns of each row (`data/id_matches.py`). The digests of unchanged trained rows are left out.
2. Whole rows are missing, although every shortened ID is present. Dropped rows would leave some remainders unused.
3. Fraud rows are missing more often than legitimate ones, and about as many others lie in the old table's period.
   Without a period, this needs the whole legitimate class, because a window can lose and gain days with more fraud.

- **Not built:** a sample of the fraud rows' shortened IDs. Each table of a rolling window would add evidence of the same labels.
- **Failed attempt:** the likelihood ratio without sorted columns missed an overlap of a fifth with `split_column`.
- **Tests:** `tests/data/test_model_file_lineage.py`. That fix had also weakened two tests. `tests/member/test_model_privacy.py` now asserts
  on what the leader sends, and `tests/client/test_model_file.py` compares a loaded model with the complete one.

One run of 1,008 pairs from 48 random tables that were not used in development (2 to 12 continuous columns; stable IDs or row numbers;
six overlaps; no, 15%, all or the fraud rows changed) gave these counts of wrong results:

| Result | File, before | File, now | Version, before | Version, now |
|---|---|---|---|---|
| A change is missed | 331 | 177 | 89 | 89 |
| An overlap is missed, with `split_column` or no change | 55 | 1 | 1 | 0 |
| An unchanged table is refused | 5 | 0 | 0 | 0 |

Of the 178, 124 have row numbers, and none of the other 54 shares the whole old table. Nine pairs became wrong: changed windows of
one table with row numbers, for which the file had refused unchanged and new windows too.

- **Cost:** a file refuses a shared table whose fraud rows were replaced by others of the same period. Reading and evaluating
  200,000 rows of 40 columns take the same CPU time (3.8 to 4.3 s and 2.9 to 3.3 s in three runs each, on a loaded host).
- **Open** (`tests/known_issues/test_member_model.py`): some changed rows in a partial overlap, and changed fraud rows in one without timestamps.
  A model of a development build of 0.4.0 has no identifiers, and unsalted keys, whose differences reveal rows.
  Only its table could give safe ones, so its export has no keys and misses changes.
