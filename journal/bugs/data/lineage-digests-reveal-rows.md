# Model files revealed held-out rows

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester of [row-identifiers.md](row-identifiers.md).
- **Symptom:** from a `model.safetensors` alone, a member decoded 64 fraud rows of a table of 8 numeric columns, to three digits. It also
  recovered 256 serial IDs and 256 timestamps, and linked such a pair to a fraud digest. That took under a minute.
- **Cause:** a key covers the fewest columns that identify a row, so enumeration inverts its 40-bit digest. Key digests are sums, so the
  difference of two large keys depends on few cells. The tags of an ID and a timestamp have 32 bits together, but depend on only 24 unknown ones.
- **Failed attempt:** the leader removed all keys, tags and identifiers from members' copies. Exported files still had them, and
  [members measured changed rows](member-model-measures-changed-rows.md).
- **Fix:** members and `save_model` get the same reduced sketch (`data/public_sketches.py`). Jobs read the complete one from the log.

| Part | In a file |
|---|---|
| Keys | Only digests whose values have an estimated probability of at most 2⁻⁵⁶, decided per row. Such keys salt each cell's hash, so differences show nothing. Wide tables get disjoint keys of that size |
| Tags | One per digest, and none for a whole row with a probability above 2⁻⁴⁸ |
| IDs and timestamps | Remainders by twice the row count, sorted. Recurrence and the cell bits become tests at four standard deviations |

## Designs that were not built
| Design | Why not |
|---|---|
| A key in the operator's directory | A member could not use it, and a member that has it can enumerate. `evaluate VERSION` already gives the operator the complete sketch |
| A sketch that any sampled row decrypts | A member's own rows are in the table |
| Shortened digests of the small keys | A small fraud class has the same rows in all keys. About 4 bits from each prune an enumeration column by column, until a large key confirms the row |
| Shortened digests of whole rows | A small overlap, or an overlap with a much larger table, would be missed, and trained rows measured |

## Tests and cost
`tests/data/test_public_sketches.py` and `tests/member/test_model_privacy.py`. The tester's decoder was lost, so it was not run again.

One run of 560 pairs of tables (3 to 20 continuous columns or cards; four kinds of identifiers; shared, new, recurring or rounded rows) gave these counts of wrong results:

| Model | Before | Now |
|---|---|---|
| A version | 69 | 60 |
| An exported file | 69 | 98 |
| A member's file | 280 | 98 |

Of the 38 that only a file gets wrong, 32 are missed changes in tables without a stable ID, and 6 are tables of three continuous columns.

For 200,000 rows of 40 columns, a warm start reads the table in 6.8 to 7.5 s of CPU time instead of 5.8 to 6.7 s (three alternating runs
on a loaded host). One table's sketch takes 43 kB in the log instead of 38 kB, and 24 kB in a member's file instead of 3 kB.
`load_model` no longer returns a spec equal to that of `get_model`.

## Open
Whole rows of few values can be enumerated (`tests/known_issues/test_lineage_privacy.py`). The probability assumes independent columns,
except for [monotonic functions](derived-columns-reveal-rows.md).
A model of 0.3.0 keeps its sketches, without which it would halve every table.
