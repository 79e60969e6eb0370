# A job fails if its dominant holder has a new fraud pattern

- **Found by:** an independent model tester.
- **Symptom:** One honest bank has 3,000 fraud rows, 70% with a pattern that the held-out table lacks, and eight have
  20 each. It is excluded and named, and 22 of 27 rounds take no step. 0.3.0 fails too.
- **Cause:** Screening takes its gradient for an attack. A sum must be spread over a quarter of the planned rows, which
  include the excluded ones.
- **Fix:** None attempted; it is open. The rule on spreading protects privacy, so a fix belongs in screening.
- **Test:** `tests/known_issues/test_dominant_holder.py`.
- **Cost:** None.
