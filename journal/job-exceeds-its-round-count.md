# A job exceeds its stated round count

**Found by** an independent tester. It began with [repeated rounds](closed-sums-shorten-a-job.md).

**Symptom.** Four honest members had ceilings of six times their rows. Their first job, with `rounds = 4`, printed
"round 5/4" and "finished, 5 of 4 rounds". With ceilings of 1.5 times the rows, it took four.

**Cause.** `Schedule` repeats a round whose sum stays closed, but `Job.round_count` keeps the submitted value.

**Fix to try.** Include the repeated rounds in `Job.round_count`, and name them in the job's status.

**Test.** `tests/known_issues/test_round_total.py`.
