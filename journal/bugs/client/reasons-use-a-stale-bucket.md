# Reasons use a bucket index of another bucket count

- **Found by:** an independent model tester.
- **Symptom:** after a chain's fraud ceilings fell below 150,000, `predict --explain` failed with an `IndexError`. After a large cold start, the
  merchant's effect was wrong in over half of the rows, by up to 0.25.
- **Cause:** a most frequent value that the spec does not list is stored as its bucket's index. `set_lookup_weights` changed the bucket count afterwards.
- **Fix:** it also computes those typical values again. The explainer reduces a stored index modulo the bucket count, which is exact for the models
  that crashed, because their count divides the earlier one.
- **Left:** a large cold start of 0.5.0 stored too few bits of the hash. Its reasons compare with another bucket of that column, until the next job.
- **Cost:** one more pass over the hashed columns of the held-out table, in a job that changes the bucket counts.
- **Tests:** `test_typical_value_follows_each_change_of_the_buckets`, `test_warm_start_without_rules_gets_lookup_weights`.
