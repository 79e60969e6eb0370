# A repeated round turns a short job's descent into refinement

**Found by** an independent model tester. 0.3.0 lost at most 0.002 AUC under the attack.

**Symptom.** A first job with generous ceilings, `rounds = 3` and only honest members reached 0.851, 0.868 and 0.873 AUC on three
tables. It reached 0.865, 0.880 and 0.888 before rounds were repeated, and 0.886, 0.896 and 0.910 without a deferred round.
With two live replicas, 5 of 100 members that multiplied their gradients by 100 cost 0.033 to 0.044 AUC with `rounds = 3`, and up to 0.047
with `rounds = 2`. The report stated a margin of 0.015.

**Cause.** `Schedule.get_phase` computes the later phases' length from `_round_limit`, which includes the deferred rounds.
A limit of 3 gives no damped step, and a limit of 4 gives two.

**Fix.** The length is computed from the requested rounds. The honest jobs then reached 0.891, 0.895 and 0.909. It has no known cost.

**Test.** `tests/rounds/leader/test_job_leader.py`.
