# An honest class of under 64 rows lost its weight in the boosting stage

- **Found by** an independent model tester.
- **Symptom.** 20 honest members held three fraud rows each. From about the fifth boosting round on, all had a multiplier of 1/16 and were suspects.
  Since [suspects are left out of such a class](small-member-voids-a-holder.md#a-class-that-is-one-group), each sum also lacked nine members, and the report called them excluded.
- **Cause.** The correlation screen shrinks a noisy mass by its class's typical norm. A class that is one group has a typical norm of 0, so its mass stayed as it was.
  One negative mass then gave every member the highest evidence. Without any weight in a class, the screen tests nobody, so that evidence never fell.
- **Fix.** Such a class gets the step rows' mass. Its terms then contribute nothing to the test, as they already did with a positive mass.
- **Test.** `test_honest_members_of_one_group_are_in_every_boosting_sum`.
- **Numbers.** In process, five of six honest jobs with 40 or 60 fraud rows had the fault, and none has it now. Their AUC changed by -.003 to +.001. Jobs with 80 or 120 rows are unchanged.
- **Cost.** None was found.
