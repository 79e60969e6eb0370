# Closed sums let a short job exceed its margin

**Found by** an independent model tester. 0.3.0 lost at most 0.0013 AUC in these runs.

**Symptom.** With two live replicas, 5 of 100 members multiplied their gradients by 100. Each had 60 fraud rows. The first two
rounds mostly took no step. With `rounds = 2`, the AUC was 0.767 against 0.819, and the report stated a margin of 0.015. Three or
four rounds lost up to 0.010. With three live replicas, nothing was lost.

**Cause.** Screening lowers whole groups, so the sum has less noise than its remaining rows require and stays closed.
`Schedule.record_round` counts that deferred round towards `rounds`, and `describe_margin` ignores `rounds`.

**Fix.** `Schedule` repeats a deferred round while the job would have fewer than `rounds` other rounds, or than 8 if that is less.
A job repeats at most 16 rounds. Further deferred rounds count as empty, and a job fails if most
of its rounds are. This replaces the rule that a job runs until its first step, which had no bound.

| `rounds` | AUC on real processes, two jobs each | Without liars |
|---|---|---|
| 2 | 0.8078, 0.8071 | 0.8180, 0.8183 |
| 3 | 0.8168, 0.8158 | 0.8179, 0.8187 |
| 4 | 0.8175, 0.8174 | 0.8168, 0.8167 |

With 20 fraud rows per member, the largest loss was 0.006. With one new liar per round, it was 0.002.

**Cost.** A short job can have more versions than `rounds`: two more here, and one more in a first job with generous ceilings
(`tests/known_issues/test_exact_round_count.py`). Counting that round cost such a job 0.02 AUC. Three scripts of earlier restore and
replacement bugs expected version 3, so they were rerun as copies that read each job's last version.

**Test.** `tests/rounds/test_closed_sums_in_short_jobs.py`.
