# Closed sums let a short job exceed its margin

**Found by** an independent model tester. 0.3.0 lost at most 0.0013 AUC in these runs.

**Symptom.** With two live replicas, 5 of 100 members multiplied their gradients by 100. Each had 60 fraud rows. The first two
rounds mostly took no step. With `rounds = 2`, the AUC was 0.767 against 0.819, and the report stated a margin of 0.015. Three or
four rounds lost up to 0.010. With three live replicas, nothing was lost.

**Cause.** Screening lowers whole groups, so the sum has less noise than its remaining rows require and stays closed.
`Schedule.record_round` counts that deferred round towards `rounds`, and `describe_margin` ignores `rounds`.

**First fix, and its regression.** A deferred round extended the job by a version. Programs that computed the last version from
`rounds` then failed, as in every first job with generous ceilings. An independent model tester found that.

**Fix.** If the job would have fewer than 8 other rounds, the leader commits a deferred round as `RoundRepeated`, which is no version.
It keeps the real row counts and the screening state, also across a failover. A new epoch then runs the round again on the same base version.
Its `HelperKey` has the new broadcast, and a member masks under that key only an update for that broadcast. So no update of the
first attempt is accepted, and none lacks the new noise. A job repeats at most 16 rounds. Further deferred rounds count as empty, and a job fails if most of its rounds are.

| `rounds` | AUC on real processes, two jobs each | With the first fix | Without liars |
|---|---|---|---|
| 2 | 0.8182, 0.8187 | 0.8078, 0.8071 | 0.8180, 0.8183 |
| 3 | 0.8178, 0.8174 | 0.8168, 0.8158 | 0.8179, 0.8187 |
| 4 | 0.8173, 0.8174 | 0.8175, 0.8174 | 0.8168, 0.8167 |

Three first jobs of three rounds with generous ceilings ended at most 0.0012 below the next job, whose row counts were known.

**Cost.** A new record type, and a field in `HelperKey`. Each repetition starts an epoch, in which every key that a member receives has a
broadcast. Repetitions count towards `round_deadline_seconds`, and each has a round's waits.

**Tests.** `tests/rounds/leader/test_job_leader.py`, `tests/rounds/leader/test_job_leader.py` and `test_repeated_rounds_have_no_violation`.
