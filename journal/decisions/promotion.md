# Promotion

> Superseded in whole or in part by [Five promotion rules](five-promotion-rules.md).

**Problem.** `export` wrote the newest finished job, however bad. Comparing recorded AUCs was no remedy: a
better model looked worse because the held-out table had changed.

## Who scores the promoted model

Its feature spec may differ from the job's, and replicas hold only rows encoded with the job's.

| Option | Cost |
|---|---|
| Upload the table encoded with both specs | Doubles the upload and the log |
| The client compares after the job | `--no-wait` or a dead client leaves no decision |
| The client sends scores after the job has started | The last round would have to wait for a client |
| **The client submits the scores with the job** | Chosen: 4 bytes per report row, and the decision commits in the last version |

For 210,000 rows, the second encoding takes 0.32 CPU-seconds and the scoring 0.12, beside 0.66 for the rest of
the preparation. Running them beside the first read still delayed it by 0.2-1.1 s (medians, on an overloaded
machine). They now overlap the compression and the upload, and equal features skip the second encoding. The
remaining delay was not measured on a quiet machine.

## What is clearly worse

The paired DeLong interval covers the sampling of rows, but not the difference between two clean training
runs. `python -m benchmarks.quality.promotion DATA_DIR` runs cold jobs on a real deployment, each with its
own seed and bootstrap sample of the held-out table. Both runs below were stopped before their 30 jobs.

| Data | Comparisons | AUC difference | Interval below 0 | Interval below -0.002 |
|---|---|---|---|---|
| `mixed`, 12 members, before masking | 8 | -0.0021 to +0.0029 | 1 | 0 |
| `census-rare` | 8 | -0.0020 to +0.0009 | 2 | 0 |

So the rule has a tolerance of 0.002, which was fixed before these runs.
[promotion-and-recall.md](../bugs/rounds/promotion-and-recall.md) has the rules on recall.

`warm_start_version = "latest"` selects the promoted version, so a refused model or a rollback does not seed
the next day.

## Promotion needs evidence

**Problem.** The rule above trusted one table, and promoted when it could not compare. Inverted held-out labels put a
model of true AUC 0.10 into production. An `amount` in cents cut recall at the exported threshold from 0.25 to under
0.06, and the members were blamed. Both models are measured on the same wrong rows, so their difference shows nothing.

Two witnesses are independent of today's table: what the promoted model recorded, and the members.

| Option | Result |
|---|---|
| A rule per kind of corruption | Covers the listed cases only |
| Column statistics alone | Blind to labels. A calendar column shifts every month, so only gross shifts can count |
| **The promoted model as an instrument**: its AUC and alert rates against its record | Chosen. It weighs a change by its effect, and needs no further scores |
| **Members' findings, by majority and direction** | Chosen. It also works in a first job |
| **Members' shared scores** | Chosen. The last version's pool entries give an AUC without the table's labels, at no cost. The worst-ranked tenth of each class's weight is dropped, so that 5% hostile members cannot lower it much |
| Fail every suspect job before training | A change that all tables make would need a job key to get through. Instead the job trains, and `fedauc promote` is the one override. Only inverted labels stop it |
| Promote only what is clearly better | In the first 16 warm starts of the month data, no interval lay above 0 |

`python -m benchmarks.quality.promotion_faults` runs 44 jobs with 22 kinds of corruption. A model is *harmful* if, on
correct rows, it loses 0.01 AUC or half of its recall at the exported 0.1% threshold, or triples that threshold's rate.
The rules were designed on seed 0. Training changed between these runs, so cases near a limit moved both ways.

| Rules, each added to the previous | Harmful and promoted | What passed |
|---|---|---|
| Recorded AUC, alert rates, size, gross shifts, majority; members' AUC has half the table's distance from 0.5 | 5 | Copies of rows and a column that leaks the label, twice each: AUC 1.000 on the table. A misaligned column |
| Members' AUC on the probit scale, which tells 0.93 from 0.9999; a column that became unusable; after a fall of the promoted model's AUC by 0.01 and three standard errors, require a clear gain | 3 | The misaligned column again (0.928 to 0.896 is within that limit), swapped columns, unreported fraud |
| Copies. In place of the clear gain: refuse if the AUC fell by 0.01 both on the table and at the members, unless the version is clearly better | 2 | Unreported fraud. With swapped columns, a cold start was clearly better on the table and 0.037 worse in truth |

Only warm starts are now exempt from the last rule. They must be, because a new fraud pattern also lowers both AUCs.
With the final rules, on seeds that tuned nothing:

| Data | Failed or refused at submission | Harmful: refused, promoted | Harmless: refused, promoted |
|---|---|---|---|
| `mixed`, seed 2, with the rules of aceec95 | 1 | 5, 24 | 0, 14 |
| `mixed`, seed 2 | 4 | 25, 1 | 7, 7 |
| `regional`, seed 3 | 4 | 21, 0 | 16, 3 |
| `mixed`, seed 2, as a cluster's first job (22 jobs) | 0 | 9, 5 | 1, 7 |

The one in the second row is a cold start on a table filtered by a column: it lost 0.0106, of which the comparison showed
0.0067 ± 0.0095. Unreported fraud passes until the promoted model's alert rate has tripled; by then recall at the new
threshold has fallen from 0.17 to 0.07, at an equal AUC. With 25,000 legitimate report rows, no smaller factor is
significant. A first job has no record to compare with, so a truncated, filtered or relabelled table can pass.

Thirty clean days of the month data, with a joining bank, a new pattern and a day of three times the volume, gave 30
promotions. That run preceded the last two rules.

## A cluster's first job

On ea3aaf0, 7 of the 22 corrupted first tables gave a harmful model that was promoted.

| Corruption | Harm | Attempt | Result |
|---|---|---|---|
| Repeated rows | 18 times the stated alert rate | The copy check used the promoted model's scores. It now compares the rows' hashes, and needs no model | Refused |
| Filtered by a column | AUC 0.892 for 0.930 | Most members had reported values beyond the table's range, which was not gross. Without a promoted model, that is now a fault | Refused |
| Labels from a column | AUC 0.904; recall 0.03 for 0.18 | Refuse a table that separates the classes under 0.3 times as well as the members' rows | Removed again. It fired only where the AUC was below 0.55 anyway, and a higher share would refuse small tables that overfit |
| Unreported fraud | Recall 0.08 at the threshold | Compare the alert rate with members' shared scores | Removed again: it [refused a correct table](../bugs/rounds/first-job-promotion.md) |
| An empty or constant column; a truncated table | AUC 0.909-0.924 | None | The model is weaker, but its recorded metrics are true, and `job submit` prints each unused column |

On the fresh seed 6 (fe6aa17), 6 of 22 first tables still gave a harmful promoted model: dropped or emptied columns, a
filter on a bounded column, unreported fraud, labels from a column, and truncation. With a promoted model, none of 88 did
(seeds 6 and 5), but an interrupted run of seed 6 on 70c8ca3 promoted one with unreported fraud (recall 0.073).

## A warm start that adapts to a damaged table

With five columns of the table sorted (seed 4, 6c3ccd6), a warm start learned to ignore them. It was 0.038 better on the
table, lost 0.017 on correct rows, and was promoted: clearly better warm starts were exempt from the rule on falling AUCs,
because a new pattern lowers both AUCs too. The job's first round tells the two apart, since members score their current
rows with the promoted weights there. Such a job is now compared with that round. Four of four repeats were refused, with
the members' AUC falling from 0.934-0.936 to 0.893-0.916. Seed 4 thereby became a tuning seed. The first version of the
rule refused a better model if a slow member, which the first round lacks, held the new pattern. So only the members that
are in both rounds count.

## Small losses that add up

An independent check promoted four jobs on one table with AUCs of 0.9166, 0.9165, 0.9163 and 0.9150: each loss was within
the tolerance. Requiring a gain on an unchanged table was rejected, because the promoted model would become the maximum
of the noise, and members' new rows would then rarely reach production. Instead, the tolerance counts from every earlier
version in the chain of automatic promotions on that table. An operator's override starts a new chain.

## An absent holder of fraud rows

A warm start without the main holder of a new pattern lost most of that pattern's recall, and the held-out table, which
lags by days, could not show it. The job is compared with the *promoted* job and not with the previous one, or else a
second submission would pass. For the same reason, a member stops counting after three different held-out tables, and
not after three jobs. The limit of 10% covers 5 of the month data's 20 members, among them that holder with 12.6%. It
was chosen knowing that. A member that screening excludes is not absent, so lying cannot block a promotion.

That limit failed on a fresh month (seed 11) in which the holder kept a window of seven days, and so 5% of the fraud rows.
The job without it was promoted, 0.0018 better on the table, and the pattern's recall fell from 0.517 to 0.363. The limit
is now 1% and 20 rows, near the least that a job learns a pattern from. More members can thus delay a promotion, so the
three tables are counted for all of them together, except that a member of under half a holder's share does not use up
the wait for that holder. The cost: a day's outage of any such bank keeps yesterday's model.

## Significant small losses
The rule refused a loss only if its whole interval lay below -0.002. Repeated warm starts on unchanged `cards` files
then lost 0.0035 (interval -0.0057 to -0.0013) and were promoted, twice in a row. A loss of over 0.002 is now refused
once its interval lies below 0. Applied to the recorded intervals of 29 clean days, that refuses none.
