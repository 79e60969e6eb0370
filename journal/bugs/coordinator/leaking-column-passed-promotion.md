# A model of a table with a leaking column was promoted

**Found by** one failure of `tests/coordinator/jobs/test_table_corruptions.py`, in the case `9-empty_for_fraud`.

**Cause.** The reference rows contradict the members, so some rounds discard their scores or lower their weights. The job then learns the
leak more slowly, and its model can be harmful. Only the check of the separation objected, and it was near its limit:
2 of 30 runs passed it, one with an AUC of 0.947 on the table and 0.798 at the members. The check of the recorded AUCs needs a fall
on the table, but a leak gives a rise. In further runs, some models lost 0.014 AUC; both events together explain the failure.

**Fix.** If the held-out AUC gains over 0.05, both on the same rows and against the record, the members' AUC must gain a third of
that, after two standard errors. The gain is that of the versions which the members scored.

**Test.** `test_large_gain_on_the_table_must_appear_on_the_members_rows`. In 87 runs of the case, 7 models were harmful. The new check objected to all 87.

**Cost.** A true gain of over 0.05 from a column that few members have needs one manual promotion.
None of 34 clean jobs after a model that lacked 50% to 80% of the columns was refused; 20 of them gained over 0.05 on the same rows.
