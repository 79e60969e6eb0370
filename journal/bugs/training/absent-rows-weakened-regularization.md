# A job overfitted while a large member was absent or revoked

**Found by** an independent model tester. A holder of 2,000 fraud rows was revoked during a job, which left five members with 60 each.
The job ended at an AUC of 0.796 to 0.813, against 0.822 for the same job after the revocation. 0.3.0 has it too.

**Cause.** The penalties, input noise and dropout were sized for the rows of all enrolled members, and fitted to those of the present ones.

**Fix.** Absent members' rows count only as far as the step rows replace them. A round with all members is unchanged. The tester's jobs now end at
0.817 to 0.820, and at 0.822 instead of 0.745 without reference rows.

Means of four seeds, in process, with 12 members and 4,000 fraud rows:

| Members with this share of the fraud | Before | After | Failed attempt | Without reference: before | After |
|---|---|---|---|---|---|
| Up to 48% are slow | .9422 | .9422 | .9387 | .9173 | .9258 |
| Up to 48% are absent | .9415 | Not run | .9387 | .8938 | .9098 |
| Up to 48% miss 30% of the rounds | .9417 | Not run | .9418 | .9271 | .9271 |
| Up to 85% are absent | .9356 | .9356 | .9319 | .7976 | .8466 |

**Failed attempt.** Counting only the present members regularized too much beside a large reference, whose rows are fitted too.

**Test.** `test_rows_of_an_absent_member_do_not_weaken_the_regularization`.

**Cost.** None was found. Batch sizes still follow the totals of all members.
