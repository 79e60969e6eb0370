# Columns that only fraud rows have revealed those rows

> Superseded in whole or in part by [Row identity is declared](../../decisions/declared-row-identity.md).

- **Found by** an independent model tester.
- **Symptom.** Five functions of `amount` were filled almost only in fraud rows. A member's model file gave 34 to 36 of those rows by enumeration.
- **Cause.** Under 32 rows of the table's sample had the columns, so they counted as independent, and their key as hard to guess.
- **Fix.** For the fraud rows' digests, columns are also grouped by their correlation in up to 4,096 fraud rows.
- **Test.** `tests/data/test_fraud_only_columns.py`.
- **Cost.** One more correlation matrix per table (not measured). Columns that under 32 fraud rows have still count as independent.
