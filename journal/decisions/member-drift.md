# A member measures its own drift

## Problem
Eight velocity columns were zeroed for one day at a bank with 9% of the rows. `job evaluate` reported a stability index of
0.0003, because it has only the sum of all banks' scores. A training job's checks compare a file with the held-out table. Banks
differ from that table, so those checks skip zeros in a column that often has them, and they see only the end of a single file.

## Choice
The partition cache already has a summary of each file. The member passes those to the same `compare_profiles`, with the median of
its own files as the baseline. That baseline allows one more rule: a column that has become constant. The alert rate comes from
scoring the cached samples. One or two files are divided into 128 parts.

Eight random numeric columns were zeroed on one random day, at banks from the largest to the smallest. Cells are the banks that
noticed it, and the columns that they named. The seed was not used for tuning.

    python -m benchmarks.quality.member_drift TABLES MODEL --seed 7

| Table | Banks | Daily files: a job's checks | Drift | One file: a job's checks | Drift |
|---|---|---|---|---|---|
| `card_window` | 11 | 11; 59 of 88 | 11; 84 | 1; 5 | 11; 80 |
| `bank_pilot` | 8 | 7; 41 of 64 | 8; 63 | 0; 0 | 8; 58 |
| `instant_scams` | 11 | 9; 36 of 88 | 9; 57 | 1; 4 | 8; 48 |

The banks that miss it have under 8 rows a day. The alert rate alone noticed it at 6 of the 30 banks, so it cannot replace the columns.

Before the change, 1, 7 and 4 of those banks had a finding in their daily files. The one in `card_window` is at a bank of fraud cases.
Those that I read in the others are changes that the generators make: bursts that raise a day's alert rate 4 to 18 times, fraud
campaigns, and an app's new release. So a month of files often has some finding, and the exit code follows only the newest file.

## What failed
| Attempt | Result |
|---|---|
| 64 parts of at least 256 rows, of legitimate rows only | 9 of 11 banks of `card_window` with one file. The two others hold mostly fraud rows, so a part spanned over a week |
| The distance of the quantiles, whatever the missing share | A false finding in a column that few rows have. The distance now counts only the compared rows |
| Skipping a column whose median distance is large, as a calendar column | `app_version` was still named in 57 to 70 of 90 files. A column that differs in most files now has no finding |

## Not built
- Reading and scoring every row of each file gives exact rates at 0.1%, but reads each file twice and repeats a month after each promotion.
- A finding for the operator. Each one tells the operator something about a bank's rows, and only the bank can repair its feed.
