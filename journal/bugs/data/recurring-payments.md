# Recurring payments looked like trained rows

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester, in the fix of [table-recognition.md](../../decisions/table-recognition.md).
- **Symptom:** if 8% of the rows were daily fares, `evaluate` halved the next day's table. At 30%, the warm start failed.
  That fix was also worse than 0.3.0 in two cases: it refused recurring cards with one fraud row each and only continuous
  columns, and it missed a change of most columns if only fraud rows were shared.
- **Cause:** a key's chance rate comes from repeats within one table, and a daily payment has none.
- **Fix:** shared rows include fraud, and recurring payments do not. Matches of legitimate rows count only if fraud rows
  match in the same way, if they are most of the class, or if `split_column` has one value per row. A key of fraud rows
  counts alone unless its columns repeat together among legitimate rows, as a card's do. Fraud rows have the keys of 0.3.0 again.
  These count if the text and discrete columns agree too, if over three quarters match, or if legitimate rows match.
- **Failed attempts:** those keys without a condition refused recurring cards again. Another was
  selecting those keys on legitimate rows only. It grouped the columns differently, and missed 4 changes that 0.3.0 found.
- **Test:** `tests/data/test_lineage_histories.py`; 8 of its 9 histories with payments failed before.

One run of 100 random table shapes (0 to 8 card columns, 1 to 12 transaction columns, 0 to 30% fares) gave these counts of
wrong results. None of these cases that 0.3.0 got right is wrong now.

| The next table | 0.3.0 | First fix | Now |
|---|---|---|---|
| New rows | 3 | 52 | 1 |
| Shares a tenth | 37 | 26 | 1 |
| Shares its fraud rows; unchanged, one column changed, 60% of the columns changed | 0, 39, 94 | 17, 5, 87 | 0, 8, 77 |
| Shares half; the same three cases | 0, 55, 96 | 0, 7, 78 | 0, 7, 74 |

- **Cost:** without an ID, a minority of shared legitimate rows beside only new fraud rows is missed, as in 0.3.0. Unlike in
  0.3.0, a table in which most legitimate rows recur is halved or refused: its values equal those of a table that shares them.
  A change of several columns, one of them discrete or text, can be missed if only up to three quarters of the fraud rows
  are shared. 0.3.0 found some of those, and therefore refused recurring cards, which give the same values.
  For 200,000 rows of 40 columns, the split takes 20 kB instead of 14 kB. Reading it was not measurably slower; the
  cost with many ancestors was not measured.

Tables with a transaction ID or a timestamp no longer have these costs: see [row-identifiers.md](row-identifiers.md).
