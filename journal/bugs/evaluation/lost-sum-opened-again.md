# An interrupted evaluation was opened again without one member

- **Found by:** an independent model tester, by reading the fix of [counting rounds](../rounds/counting-round-opened-twice.md), and then on real processes.
- **Symptom:** five members' sum was opened, and needed a second count. One member stopped, and an election or a cancellation with a new
  submission followed. The same replica then opened the same bins with four members. An evaluation has no noise, so the difference was that member's histograms.
- **Cause:** the leader compared a sum only with committed results, and with the previous count in its memory. It also checked the
  screened row counts only after it had both shares.
- **Fix:** after the screening, the leader checks the row counts and commits them as `EvaluationAnnounced`. Only then does the helper open its share. Later sums of
  the same weights are compared with each announcement that has no result. A repetition takes only the announced members if all have answered,
  so a member that returns does not fail it.
- **Rejected:** waiting for an absent member of the lost sum would hold the model's queue for up to 15 minutes.
- **Tests:** `tests/rounds/leader/test_lost_evaluations.py`. Eight of its nine cases fail without the fix.
- **Simulator:** of seeds 0 to 199 of `evaluations`, 7 reported a violation before, and 10 after, since the new entry changes each schedule. Five are refused
  differences, of which one follows a lost sum. In three, a refused group left too few rows, as in two seeds before. One is a round deadline after 15 simulated seconds, and in one only
  evaluations committed for 10 s. Seed 4 is in the test suite, and had two late members in an earlier result. The workload now expects that refusal too, after these counts.
- **Cost:** a record type, and one more commit per evaluation. If one member of a lost sum stays absent, evaluations of those weights fail until it
  returns or others have new rows. A member that missed the first count no longer joins a refinement. The state keeps one index per lost sum.

## Segments and amounts

- **Symptom:** after a lost result, the next evaluation opened a segment and an amount that had gained one row.
- **Cause:** the first record precedes the opening of the segments' sizes, so it could not have them.
- **Fix:** the leader selects the segments and amounts, and commits their row counts in a second `EvaluationAnnounced`. Only then does the helper open them. `OpeningHistory` takes results and announcements in one form.
  The record has counts of alerts, so the check of the whole histogram's sketch now comes first, and the record has that sketch.
- **Found on the way:** a result without any threshold's amount had still shown the leader the total amount, and the history omitted that.
- **Tests:** `test_part_that_has_gained_one_row_is_withheld`, which was an expected failure, and `test_parts_stay_closed_until_their_row_counts_are_committed`.
- **Cost:** one more commit in an evaluation with segments or amounts, and so a longer time in which a failover loses a sum. The log has the row count of a segment that its sketch then withholds.
- **An independent check:** three members and an operator of 0.5.0, and three newer members, evaluated a warm start by segment and amount. The leader was killed after the first and after the second announcement.
  Every evaluation finished with the exact row counts, and an AUC within 0.00001 of scikit-learn's.
