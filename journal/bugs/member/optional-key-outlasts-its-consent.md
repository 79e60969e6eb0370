# A key that is an optional feature outlasts its consent

- **Found by:** an independent model tester of the [fix for key columns](key-columns-without-consent.md). Release 0.5.0 has the bug too.
- **Symptom:** a job's `split_column` was also an optional feature. After a bank withdrew it, the member reported it as withheld, and still sent the row
  counts that its values had selected.
- **Cause:** the consent checked such a column only as a feature. The cache then removed its cells, but kept the selected rows.
- **Fix:** every key needs consent, also if it is a feature.
- **Cost:** none. Without a cache, the member already declined, because no row had the key.
- **Test:** `test_key_column_needs_consent_even_as_an_optional_feature`.
