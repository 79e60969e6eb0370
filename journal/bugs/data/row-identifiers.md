# Values alone cannot tell a shared row from a recurring one

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** independent model testers, in the fixes of [table-recognition.md](../../decisions/table-recognition.md) and
  [recurring-payments.md](recurring-payments.md).
- **Symptom:** without `split_column`, repeated fraud rows or a majority of recurring payments halved or refused a new table.
  A minority of shared legitimate rows was missed, and so was a change of discrete columns in half of the fraud rows.
- **Cause:** the sketches held only feature values. A table that shares a row and one that repeats its values are equal in those.
- **Fix:** a job also reads the table's transaction ID and timestamp (`data/identifiers.py`). Each stored digest gets a 16-bit *tag*
  of its row's identifier, and a model stores a sample of the identifiers. No row changes its part. A later table gives one of three results:

| Evidence | Conclusion |
|---|---|
| Digests match with their ID's tag, at over half the rate at which IDs recur | The IDs are stable. Two such matches are an overlap, and four that no rule selects are a change |
| At least 48 sampled IDs recur, and two columns agree in one stored hash bit for all of them | The same, although no key has survived the change |
| No identifier recurs | Equal values are recurring transactions, unless most fraud rows match. With one identifier, a quarter of them suffices, or a match in both classes |
| Identifiers recur in other rows, as row numbers do, or there are none | The values decide, as before |

The sample of identifiers is independent of the labels. A tag depends on 24 bits that its digest omits, so one tag does not link a
serial ID to a fraud digest. Two tags do, so [a model file has at most one](lineage-digests-reveal-rows.md).

## Designs that were not built
| Design | Why not |
|---|---|
| Hash the ID for the split by default | A renumbered export would move half of the trained rows, and so would the upgrade |
| The ID in every digest, in place of the rules for values | A renumbered export would look new, and be measured on its trained rows |
| An exact filter of the trained rows | Every member gets the model, and could test any transaction. It does not survive changed values without an ID |

So the rules for values remain, for tables without a usable identifier.

## What no mechanism can decide
Let B repeat some values of table A under IDs that A lacks. B arises both from new, recurring transactions and from an export
that renumbered shared ones. The files are identical, so every decision is wrong for one history. The same holds without IDs,
and for rows that differ in some columns: new transactions of a card, or recomputed ones.

- If both classes match, or a quarter of the fraud rows, B counts as shared. That costs rows or a refusal, but gives no wrong figure. A sliding window is of this kind.
- If only legitimate rows match, or fewer fraud rows, B counts as new. The other history needs an export that
  renumbers, has no timestamp, and keeps rows of only one class. The previous code recognized those fraud rows and a majority of
  legitimate ones, and therefore halved tables with repeated fraud or many recurring payments.
- In a table of flags every row equals a trained one. A sample of IDs would miss shared fraud rows unless it revealed labels, so
  such tables still count as shared. A model of 0.2.0 stored nothing about its table, so two tables with equal statistics are indistinguishable for it.

An overlap or a change that includes too few sampled rows is still missed. `tests/known_issues/test_split.py` shows all of these.

## Failed attempt
With one new identifier, the first version required most fraud rows to match. It missed a third of the fraud rows after a renumbering.

## Tests and cost
`tests/data/test_row_identifiers.py`. One run of 576 pairs of tables (36 shapes; stable, restarting or new IDs; with and without
timestamps; 0, 1 or 3 changed columns) gave 150 wrong results instead of 180. Of these, 138 are missed changes of three columns, all
missed before too. The other 12 are new: renumbered tables without a timestamp that share only their legitimate rows.

For 200,000 rows of 40 columns with a text ID and a timestamp, a warm start reads the table in 3.3 to 4.2 s of CPU time instead
of 1.2 s, and a first job in 1.1 s instead of 1.3 s. One table's sketch takes 38 kB instead of 20 kB (one run each, on a loaded host).
