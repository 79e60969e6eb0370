# A forbidden Delta log was read as absent

- **Found by:** an independent model tester.
- **Symptom:** With credentials for one partition only, `predict` scored 2,000 rows of a partition that has 1,000.
- **Cause:** `ACCESS_DENIED` for `_delta_log/` was returned as "no such directory".
- **Fix:** It is an error wherever the source could be a partition of that table, which is when only `column=value`
  directories lie between them. The same holds for the markers of Iceberg and Hudi.
- **Rejected:** An error for every denied ancestor, which would refuse each policy that is limited to a prefix.
- **Test:** `test_partition_is_refused_if_the_table_metadata_is_forbidden` in
  `tests/data/storage/test_source_contract.py`.
- **Cost:** Credentials that allow only one partition of plain Parquet files now need three more listings. Nothing
  inside that prefix tells it from a Delta partition.
