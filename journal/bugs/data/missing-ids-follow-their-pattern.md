# Rows without IDs follow their pattern, and an account's timestamp is taken for the transaction's

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by:** an independent model tester, after [the fix for biased reports](frequent-rows-bias-the-report.md). All four need an ID that divides equal rows.
- **Tests:** `tests/data/test_frequent_row_shares.py` for the first two, which are fixed. `tests/known_issues/test_missing_id_patterns.py` shows the others.
- **Fix:** `needs_fraud_ids` was undone, and `expected_count` uses each pattern's own rate.
- **Cost:** a moving window in which no fraud row has an ID is refused again, as in 0.3.0.
- **Untried:** the timestamp in place of a missing ID; preferring the names of transaction times.

| Symptom | Cause |
|---|---|
| With 40 categories and no ID in any fraud row, four jobs recorded 0.662 to 0.717, and had 0.734 to 0.748 on new rows | Unless `needs_fraud_ids` holds, a pattern's fraud rows are in one part and its legitimate rows in both |
| With three patterns and no ID in 40% of the fraud rows, jobs recorded 0.802 and 0.783, and had 0.849 and 0.846 on new rows | `_hash_ids` gives those rows one hash per pattern |
| A warm start was refused if online rows got their IDs a day later, or if 30% of them never had one | `expected_count` ignores that patterns differ in their fraud rate, and each table decides anew |
| With recurring payments and a nearly unique `account_created_at`, a warm start was refused | `find_timestamp_column` takes the first such column by name |
