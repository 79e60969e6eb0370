# A large member with a tiny file declines every job

- **Found by:** an independent model tester of the [fix for late chargebacks](chargebacks-count-for-their-arrival.md). No release had the bug.
- **Symptom:** a member with 12 million IDs and twelve files of one row declined a job with `IndexError`, and the job failed for lack of rows.
- **Cause:** beyond about six million IDs, the cache trims each file's ID sketch, and a small file can keep no key. The matching of chargebacks took each
  sketch's last key as its range. Its estimates also depended on how far the cache had trimmed.
- **Fix:** all files are matched up to one key, the one that the count of distinct IDs uses.
- **Cost:** the sample has at most 2,097,152 IDs in all, so a very large member with rare fraud needs more lost days for a fault.
- **Test:** `test_trimmed_sketch_of_a_small_file_may_be_empty`.
