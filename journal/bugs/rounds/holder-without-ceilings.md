# A job fails if the weight limits leave too few rows (no fix is possible)

**Found by** a model developer and an independent model tester.

**Symptom.** Without ceilings, a job fails if one holder of 500 fraud rows has five members with one beside it. It also fails if the only member with
ceilings has 28 fraud rows, and five without have 300 each.

**Cause.** A sum needs `min_sum_rows` = 32 rows with at least half of the heaviest row's weight `w`, so `w <= 2 / 33`. The limits must hold too.

- In the first job, the holder has at most a third. The five single rows then have two thirds, so `w >= 2 / 15`.
- In the second, each of the five has at most 1% of the 28 rows' weight. That is at most `0.28 w` for all of its rows, so only 28 rows reach `w / 2`.

So no batch sizes and no weights meet both rules. Dropping either would let one member decide the class, or open a sum of a few rows.
Training on the reference's fraud rows alone would finish, but with a model that has none of the members' fraud.

**What was done.** [Batch limits](../training/oversized-batches.md) let the job finish when the weights add up to `min_sum_rows`. The first job's error blamed the
label column; it now gives both row counts, and asks for ceilings.

**Tests.** Expected failures in `tests/known_issues/test_small_members.py`, and `test_job_whose_weights_cannot_fill_a_sum_fails_in_its_first_round`.
