# An earlier archive was joined to another history

- **Found by:** an independent model tester.
- **Symptom:** after a recovery with `--archive none` had discarded a promotion, the operator named the old archive again. Both histories
  had an equal entry at its last index, so the command succeeded. A later restore from it had another promoted version.
- **Cause:** a leader compared only the last entry with data and the empty ones after it. A record without a time or an author can be
  equal in two histories.
- **Fix:** one of two histories begins with a generation's record, so the leader also compares the entry at its own newest record, and
  the one that the archive names as its newest.
- **Wrong guess:** the first fix of [the slow comparison](archive-wait-looked-like-a-stall.md) checked only the archive's record.
  Comparing the two indexes alone is not safe, because a replica that has lost its metadata knows only its newest record.
- **Cost:** one or two more reads per election.
- **Test:** `test_history_that_differs_only_by_a_record_is_a_conflict`.
