# A voided last round skipped the promotion's check on the members' rows

**Found by** an independent model tester. A member with two fraud rows voided its group, which held the whole class, in a job's last rounds.
A model with AUC 0.987 on a leaking table and 0.656 on the members' rows was then promoted.

**Cause.** Both checks on the members' rows read only the last version's scores. A missing class counted as no objection.

**Fix.** They use the newest of the last four versions that has at least half of the best one's effective fraud scores. If none has both
classes, the job is not promoted, unless `min_sum_rows` is below 32, where a class may never share scores.

**Test.** `tests/rounds/policy/test_member_auc.py`.

**Cost.** A job's last round reads three more versions; the time was not measured. Members that void all scores of a class in four rounds now block a promotion instead of forcing it.
