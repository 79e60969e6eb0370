# Margins and row recovery after the screening changes

A part of the attack grid ran in process: 77 jobs, 52 of them attacked, on the unused seeds 61401 to 61403. It had the strongest cells and the two allowance cells.
Wide tables, warm starts, constant inputs, false counts, other objectives and the other attacks did not run.

| Worst AUC loss (runs) | Small set, against all honest | Large set, against absent | Large set, against all honest |
|---|---|---|---|
| regional-300 | .0040 (8) | .0065 (6) | .0093 |
| flights | .0070 (6) | .0029 (4) | .0131 |
| regional-noisy | .0009 (4) | .0088 (6) | .0074 |
| regional-12 | | .0011 (6) | .0028 |
| 250 reference fraud rows | | .0062 (6) | .0207 |
| Two live replicas | | .0053 (6) | **.0226** |

**The last figure exceeds its margin of .017.** It is flights, where the set's absence alone costs .0173. Release 0.4.0 was not run on that seed.
One attacked job named an honest member: a large set's `shared_noise` on regional-300.

None of 55 all-honest jobs had a finding: five seeds each of the three window tables and eight public ones.

`daily_recovery --steps 10000 --dampings 0.3 0.01 --classes fraud` recovered 0 of 997 rows (lowest error 0.63) and 0 of 3,972 (0.62).
Neither fit had a control, and the second ran with `experiments/learning/late_missed_limit.patch`.
