# A new value took a known value's weight

- **Found by** an independent model tester: a new merchant matched a risky merchant's digest, whose effect then fell from 16.5 to 0.1 in a warm start.
- **Cause:** the most frequent matching text inherited the digest, and the others restarted from 0. A digest cannot tell which one is its owner.
- **Fix:** every matching text gets an input of the same kind and a copy of the weight (`list_source_inputs`), so the parent's scores hold.
- **Test:** `test_values_that_share_a_digest_keep_its_weight`.
- **Cost:** an input or a lookup weight per match. The new merchant still starts with the weight that the parent gave it by chance:
  in the tester's script 26.6, and 23.8 after the job.
- **Not fixed:** the chance matches themselves. Members hold the matching function, so any test that rejects an unseen merchant
  also rejects a wrong guess of a hidden name. The match rate of about 1 in 64 is what hides the names.
