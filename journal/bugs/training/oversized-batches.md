# One member took most of a sum, beyond its weight limit

**Found by** a model reviewer, as a cost of the third fix in [first-round-row-counts.md](../../decisions/first-round-row-counts.md).

**Symptom.** Without ceilings, a holder of 500 fraud rows beside nine members with 3 had 93% of every sum, against a limit of 20%.
As in 0.3.0, it had 50% beside nine with 30 and `min_sum_rows = 300`, and each of four such holders had 24% beside six with 10.

**Cause.** The holder's weight was 6.75 rows, but its batch had 500, so each of its rows was 74 times lighter than the others.
A sum needs 32 rows of about equal weight. The only way to get them was to lower all other members.

**Fix.** The batch yields, not the weight. If a sum's spread needs the rows of such an *oversized* batch, and that batch would gain over 0.01 of
the class, the class stays closed. Later broadcasts limit each batch to its member's weight. The holder then sends 7 secretly drawn rows per
round, and has 20%. The test follows screening, so an excluded accomplice gives no gain either. A hostile batch that ignores its limit closes only sums
that the other members' rows could not fill. The history checker has the same rule for unscreened rounds.

**Tests.** `tests/training/leader/test_sum_planner.py`, and `test_oversized_batch_must_not_gain_weight` for the checker.

**Rejected.**

| Option | Why |
|---|---|
| Count the 500 light rows as 7 heavy ones | They hide as much as a tenth of one heavy row, so the sum would isolate 27 rows |
| Leave out the oversized batch | The largest remaining member would gain its share |
| Always limit batches | It discards rows in jobs whose sums are spread anyway |
| No tolerance | 300 members without ceilings beside 20 enrolled fraud rows have 0.33% each, for weights of 0.25%. That job would fail |

**Cost.** One round without a step; a job of `rounds = 1` runs two. One seed each, in process, on the tests' table:

| Fraud rows, no ceilings | AUC before | After |
|---|---|---|
| 500, and nine with 3 | .9747 | .9752 |
| The same without reference rows | .9751 | **.9307** |
| The same with `rounds = 4`, and more legitimate rows | .9640 | **.9349** |
| Four with 500, and six with 10; without reference rows | .9770; .9801 | .9768; .9803 |

The losses are the price of the limit: 27 rows now have 80% of the class. Ceilings avoid them.

A job that finished only by breaking the limit now fails, and asks for ceilings. In one, a member with ceilings and 10 fraud rows limited 40 others
to 0.7% each, and they had 2.5%. So does a job whose limited holders need a `min_class_rows` of several times their weight.

## The gains of many batches added up

- **Found by** an independent model tester.
- **Symptom.** One member had ceilings and 20 fraud rows. 100 members without ceilings had half of the fraud weight, but 99% of each sum.
- **Cause.** The tolerance of 0.01 applied to each batch, and each of them gained 0.005.
- **Fix.** It applies to the total of all gains, in the plan and in the history checker. A batch that loses share offsets no other's gain.
- **Tests.** `test_gains_of_many_oversized_batches_share_one_tolerance` and `test_members_without_ceilings_do_not_take_a_class_together`.
- **Cost.** That job now fails, and asks for ceilings. So does the job of the row "No tolerance" above, whose 300 members gained 0.24 together.
  No sum can serve them: it needs 32 rows of about equal weight, and only 20 rows may have that weight.

## A weight limit just above one row

- **Found by** an independent model tester, as a regression of the previous fix.
- **Symptom.** Members with ceilings held 110 fraud rows, and 250 others five each. No round took a step, although the job had finished before.
- **Cause.** The others' limit of 1.1 rows was rounded up to a batch of 2. Those rows are still too light for the sum. This affects 101 to 133 enrolled rows.
- **Fix.** A batch limit is at most 1.5 times the weight limit, and at least 1.
- **Test.** `test_weight_limit_just_above_one_row_opens_the_class`.
- **What remains.** Below about 67 enrolled rows, even one row is too light. Of 913 random consortia with ceilings for only some members, 35 still fail that finished before the previous fix.
