# An evaluation revealed the figures of a member that alone had a class or a segment

- **Found by** a model's design review. `--by` on a column such as the issuer's country gave one bank's AUC and recall.
- **Cause.** The rules compared only differences between evaluations, and the leader did not know who has rows in a segment.
- **Fix.** An evaluation fails if one member has all rows of a class, unless no other may have any. For segments, `evaluation/holders.py` adds an empty bin, in which a member marks the segments that it lacks.
  The leader opens only those sums first. A segment and the remainder then each need two members.
- **Rejected without a run.** A vector per segment for the screener would tell it each member's segment counts. A longer update would exclude members of 0.5.0. They ignore the bin, and two of them took part beside a new one with exact figures.
- **Test.** `tests/evaluation/test_holders.py`, `test_segment_of_one_member_is_withheld`, `test_result_of_one_member_is_not_opened`.
- **The simulator** now expects this refusal if at most one honest member that got the task has rows of that class. Of seeds 0 to 59, it still reports 37, in which an update came too late, and 52, as before. Both evaluations fail as documented.
- **Left.** A second member's single row counts as hiding the first. Requiring `min_sum_rows` outside the largest member needs each member's segment counts. A member of 0.5.0 counts as holding every segment.
- **Cost.** The first bank with a new day must wait for a second. That had undone an earlier version of this rule, but the leak is worse. `--by` takes one more request to the helper.
  A hostile member can make a segment be withheld, as it could already falsify it.
