# A job failed if its dominant holder had a new fraud pattern

- **Found by:** an independent model tester.
- **Symptom:** One honest bank has 3,000 fraud rows, 70% with a pattern that the held-out table lacks, and eight have
  20 each. It was excluded and named, and most rounds took no step. The error blamed `min_sum_rows`. 0.3.0 fails too.
- **Cause:** Screening takes its gradient for an attack. A sum must be spread over a quarter of the planned rows, which
  include the excluded ones.
- **Fix:** A member keeps 1/16 of its weight if a class's sum cannot be opened without it, unless the score screen or the norm
  screen excludes it. The job then takes its steps, and reaches an AUC of 0.78 instead of staying at 0.69. The member is still named.
  If those two screens exclude it, the error names screening and the share of the rows that a sum needs.
- **Test:** `tests/screening/test_dominant_holder.py`. The cost below is an expected failure in `tests/known_issues/test_hostile_members.py`.
- **Cost:** The rule on spreading lowers the other members to match, so such a holder keeps most of its class. If it is hostile, the job
  now finishes instead of failing, and only validation and the promotion check limit the harm. No margin covers a member of that size.
- **No fix is possible.** A hostile holder can send the honest holder's updates, so both get one treatment. The other members' 160 rows are under a quarter of the class, so the helper opens no sum that
  is mostly theirs. That leaves a sum that is mostly the holder's, or none. The second choice is the failure that this entry began with.
