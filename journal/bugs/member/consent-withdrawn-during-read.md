# A column that was withdrawn during a read was still used

- **Found by:** an independent model tester.
- **Symptom:** A member joined a job and sent updates 14 s after its owner had removed one of the job's columns from `consent.toml`.
- **Cause:** `Member._load_job` read the consent again only after a prefetch.
- **Fix:** It compares the consent after every read and after the history's sync, and reads again until it is unchanged.
  Files that changed during the first read are read again too, but only once, so a continuous export cannot keep the member out.
- **Test:** `test_required_column_that_is_withdrawn_while_joining_stops_the_join` and the two beside it.
- **Cost:** One more scan of the source per job without a prefetch, and a second read after a change.
