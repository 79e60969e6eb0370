# One key with `//` failed a whole source

> Superseded by [One S3 client](../../decisions/one-s3-client.md).

- **Found by:** an independent model tester.
- **Symptom:** The member declined the job with `a request to the store failed`. Two keys that differed only in a slash
  also got one path, so one was dropped.
- **Cause:** Arrow refuses such a key, and that error was taken for the store's.
- **Fix:** It is a fault of that object, with a remedy, and the object has a path of its own.
- **Test:** `test_key_with_an_empty_component_is_a_fault_of_that_object` in
  `tests/data/storage/test_source_contract.py`.
- **Cost:** None.
