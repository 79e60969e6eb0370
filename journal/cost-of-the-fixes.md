# What the fixes since 0.3.0 cost the default job

`fedauc synth data --members 300 --rows 40000000`, then `fedauc simulate data --output run --seed S` for seeds 1 to 3.
The two commits alternated on an idle machine of 32 cores. No run had a violation or named a member.

| Commit | Seconds to the last version | Versions | Final AUC |
|---|---|---|---|
| baf836b | 8.2, 7.2, 6.0 | 29, 26, 23 | .9412, .9411, .9398 |
| 3743b0c | 8.1, 7.2, 6.8 | 25, 23, 23 | .9403, .9396, .9386 |

A version takes about 13% longer. The AUC is .0009 to .0016 lower in all three pairs; the cause was not traced.
