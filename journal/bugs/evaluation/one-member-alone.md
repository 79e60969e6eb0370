# An evaluation revealed the figures of a member that alone had a class or a segment

- **Found by** a model's design review. `--by` on a column such as the issuer's country gave one bank's AUC and recall.
- **Cause.** The rules compared only differences between evaluations, and the leader did not know who has rows in a segment.
- **Fix.** `evaluation/holders.py` adds an empty bin, in which a member marks the segments that it lacks.
  The leader opens only those sums first. A segment and the remainder then each need two members.
- **Rejected without a run.** A vector per segment for the screener would tell it each member's segment counts. A longer update would exclude members of 0.5.0. They ignore the bin, and two of them took part beside a new one with exact figures.
- **Test.** `tests/evaluation/test_holders.py`, `test_segment_of_one_member_is_withheld`.
- **Left.** A second member's single row counts as hiding the first. Requiring `min_sum_rows` outside the largest member needs each member's segment counts. A member of 0.5.0 counts as holding every segment.
- **Cost.** `--by` takes one more request to the helper.
  A hostile member can make a segment be withheld, as it could already falsify it.

## A class that one member has alone

This stays open. Its exact figures are that member's, so only a refusal hides them. That refusal was built again, with an exception for a class whose other ceilings are 0.
The scripts of the evaluation's own bugs passed with it. But a tester's script of ordinary use failed, in which one bank is first with its new day, and so did 3 of 60 simulated schedules, in which the second holder was absent or hostile.
Release 0.5.0 promises a result whenever a quorum answers, so the rule was removed. The result's `member_count` shows the case.
