# One rule against lost labels

> Superseded by [one label model](label-model.md), which keeps this entry's limits.

## Problem

Lost labels were the only mistake in a member's files that cost measurable quality when no check left files out: ten days at the
largest bank of the month data gave 0.938 AUC against 0.946. fedauc 0.4 found them by matching each file to its predecessor
in earlier jobs, in 580 lines, and that refused valid exports. The replacement may use only the current files' counts.

## Where the expected count comes from

- **The enrolled ceilings.** Rejected without a run. A ceiling is an upper bound, so a branch without fraud and with a generous ceiling would lose every file.
- **A declared `label_delay_days`.** Rejected: nothing would be covered by default.
- **The member's other files.** Rejected: a window that is divided by label, channel or amount has valid parts without fraud.
- **The member's other days**, by the dates in the paths. Chosen. Time is the one division that does not depend on the label.

## The limit

False alarms and detections on simulated counts. A month is 30 jobs at the month data's eight largest banks, with its late labels
and its day of triple volume. A bursty bank has 0.1 to 100 fraud rows a day, in bursts of a geometric size.

| Expected count; newest day's weight | Clean months with a day left out, of 60 | Of 1,000 banks with bursts of 1; 4; 10 rows | Ten lost days found, at 3; 5; 8; 15 fraud rows a day |
|---|---|---|---|
| 14; 1 | 53 | 0; 10; 71 | 65%; 100%; 100%; 100% |
| 20; 1 | 51 | 0; 3; 52 | 69%; 100%; 100%; 100% |
| 20; 0.5 | 1 | 0; 2; 51 | 6%; 87%; 100%; 100% |
| 30; 0.5 | 0 | 0; 0; 18 | 0%; 34%; 99%; 100% |
| 50; 1 | 7 | 0; 0; 4 | 0%; 1%; 95%; 100% |
| **50; 0.5** | 0 | 0; 0; 4 | 0%; 0%; 63%; 100% |

No limit left out a day of the 1,312 members of the three window tables, divided by their timestamps.
A regression case then showed that the newest day's low rate hid a lost day in a window of four days. Without that rate, the last row has 5 bursty banks and 64%.

## Leaving the days out does not restore the model

`python -m benchmarks.quality.month.lost_labels`, next-day AUC, single runs. All of these models were promoted.

| Seed, start | Correct files | Days left out | Days used |
|---|---|---|---|
| 31, cold | .9424 | .9389 | .9411 |
| 41, cold | .9359 | .9335 | .9343 |
| 42, cold | .9325 | .9306 | .9313 |
| 43, cold | .9462 | .9346 | .9345 |
| 41, warm | .9350 | .9341 | .9332 |
| 42, warm | .9273 | .9275 | .9263 |
| 43, warm | .9422 | .9390 | .9393 |

The expectation was that fraud rows with the label 0 do the harm. That was wrong: leaving them out gains nothing measurable
here. The loss comes with the roughly 260 missing fraud rows, which no check can restore. The rule's value is that it names the loss in every job.

So the fifth promotion rule now also waits for a large holder that has a `label_rate` fault or finding and has lost a tenth of its share.
That covers a single file too. Seeds that had no part in this choice:

| Seed, start, layout | Correct files | Lost labels | Decision |
|---|---|---|---|
| 51, cold, dated files | .9362 | .9320 | Not promoted |
| 52, cold, one file | .9385 | .9365 | Not promoted. A second job on that file was, since the finding compares with the previous job |
| 53, warm, dated files | .9416 | .9423 | Not promoted, although the model was no worse |

With the days used, seeds 51 and 53 gave .9359 and .9406. So all five cold starts were as good or better with those days than without them, and three of four warm starts were worse.

The wait ends after three held-out tables, as for an absent holder, and a gradual loss never starts it, because each promotion renews the
recorded shares. A wait without an end would keep a model that misses every new fraud pattern.

## A loss that grows each day

`python -m benchmarks.quality.month.lost_label_chain` runs eleven daily jobs, and loses one more day before each of the last ten. These are single runs, and the first two have no trees. Two first jobs on equal files differed by .003 and by .004.

| Seed, start | Promoted | Next-day AUC minus the replaced model's | Minus that of a chain on correct files |
|---|---|---|---|
| 43, warm | 10 of 10 | +.0001 to +.0046 | +.0009 on the first day, falling to -.0056 |
| 61, warm | 10 of 10 | +.0010 to +.0048 | -.0018 to +.0019 |
| 831, warm, with trees | 10 of 10 | +.0012 to +.0056 | -.0025 to +.0036 |
| 43, warm, with trees | 10 of 10 | +.0004 to +.0044 | -.0045 to +.0007; below -.003 on three days |

So no promotion made the served model worse, but on seed 43 it fell over .003 behind the correct chain. No promotion rule can prevent that, because the older model is worse still.

**Failed: no tolerance while labels are lost.** Rule 2 was made to refuse any lower AUC on the table. In a chain of cold starts (seed 63), it alone refused five models that were
.004 to .019 better on the next day, which a table that lags by eight days cannot show. The promoted job's shares grew old meanwhile, so the wait of rule 5 refused three more,
which were .011 to .015 better. The rule was removed. That run also shows the price of the wait itself.

A member now also compares its fraud rate with the median of its last 30 jobs. A window in a single file thus keeps its finding, and a growing loss gets one at about a fifth of the fraud rows.
