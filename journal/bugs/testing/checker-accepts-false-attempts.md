# The checker accepts false attempts

**Found by** an independent model tester of the rounds.

**Symptom.** The checker accepted a `RoundRepeated` with a false `pool_size`. It also did not check an attempt for two updates of one member,
for changed weights, or for a closed class.

**Cause.** For an attempt, the checker skipped a version's rules for update IDs and the pool, and had no others.

**Fix.** An attempt must have distinct members, a closed class, and the weights and pool of its base version.
The pool rule found a real error: a restored trainer described its pool as empty until its first version. It now counts the entries at its creation.

**Test.** `test_false_attempt_is_detected` in `tests/deterministic/test_schedule.py`, and
`test_attempt_of_a_new_leader_describes_the_pool_of_its_base_version` in `tests/rounds/leader/test_job_leader.py`.
