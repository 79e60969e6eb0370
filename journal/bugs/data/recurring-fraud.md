# Repeated withdrawals looked like changed rows

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester.
- **Symptom:** if 7.5% of the fraud rows repeated the previous day's withdrawal, the warm start failed, even with a
  transaction ID.
- **Cause:** 8 of a fraud key's 64 digests were conclusive, or 4 beside legitimate matches.
- **Fix:** over a fifth must match, unless the key has the transaction ID, or identifying numbers and all discrete columns.
  Fraud rows with new transaction IDs need three quarters, or matches of legitimate rows too, as in a renumbered window.
- **Test:** `tests/data/test_lineage_histories.py`.
- **Cost:** a change is missed more often if under a fifth of the rows are shared. Renumbered IDs are missed if only up to
  three quarters of the fraud rows are shared.
- **Open:** without `split_column`, exactly repeated fraud rows still halve the new table. They equal shared rows, and
  ignoring those would measure trained rows.
