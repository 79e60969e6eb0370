# Status 409 was read as an existing archive object

- **Found by:** an independent model tester.
- **Symptom:** One `ConditionalRequestConflict` made `reconfigure` say that the store ignores `If-None-Match`, or a
  replica that an entry is missing.
- **Cause:** obstore raises one exception for 409, with which nothing is stored, and for 412.
- **Fix:** `create_object` returns False only after a HEAD has found the object. Otherwise it retries with the common
  backoff.
- **Test:** `test_conflict_is_not_an_existing_object` in `tests/data/storage/test_s3_clients.py`.
- **Cost:** One more request when an object exists already.
