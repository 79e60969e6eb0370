# Warm starts learn slowly, forget and drift (open)

**Found by** the quality benchmarks. [warm-start-anchor.md](warm-start-anchor.md) and [warm-start-drift.md](warm-start-drift.md)
have the earlier attempts. No further fix was tried for 0.4.0.

| Symptom | Size |
|---|---|
| One warm start learns a rare new pattern only in part | About 70% of a cold start's recall, and a fifth with 30 rows |
| The anchor keeps only a part of an absent holder's pattern | One job loses a third to over half of its recall |
| With about 300 held-out fraud rows, validation misses the decline of a job on wrong labels | About 4 of 12 seeds lose over .002 AUC; the worst loses .0058 |
| Ten warm starts on unchanged files lose AUC | Up to .006 in 0.3.0 |

**Tests.** The first three are expected failures in `tests/known_issues/test_warm_starts.py`. The last has no test: three
small chains did not drift. A chain on day 38 of the month data, which is not the published run's table, took 10 minutes
and gained .0041 (worst -.0020, three seeds).
