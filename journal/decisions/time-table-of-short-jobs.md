# Where the time goes with wide rounds and kept rules

## Questions for separate machines

On one machine, the members, the replicas and the operator share the cores and have no real links. So it cannot answer these:

1. Which steps of a job's start are on its critical path on three sites, and which only overlap others?
2. How long do a cold job and the next day's job take before and after this release's rounds, and which phase is then the largest?

The smallest layout is that of [time-table.md](time-table.md): three replicas, the operator and nine member machines.

The method, the columns and the limit are those of that file too.

## Result: a654db39 against 73629084

Three deployments ran at once, with the seeds 8801 to 8803 and 8821 to 8823. Each ran the old cold job, the new one, and then the old and the new pair of daily jobs, on the same machines.
Cells list the three deployments, and bold marks a missed goal. Quality is the test table's AUC and recall.

| `card_window`, 300 members | 73629084 | a654db39 | Goal |
|---|---|---|---|
| Cold: to target, s | 46.3, 43.4, 42.9 | **32.5, 29.3, 34.3** | 25 |
| Cold: to the promoted model, s | 105.1, 97.9, 97.6 | **60.2, 59.2, 60.4** | 55 |
| Cold: the first version, s | 8.6, 6.6, 7.6 | **7.0, 5.5, 6.1** | 4 |
| Cold: versions | 177, 176, 173 | 71, 74, 69 | |
| Cold: quality | .9474; .435, .9477; .437, .9476; .431 | .9472; **.427**, .9475; **.425**, .9473; .430 | Within .0005; .005 |
| The next day: to the promoted model, s | 91.8, 79.6, 94.7 | 20.0, 18.6, **22.7** | 20 |
| The next day: the first version, s | 7.7, 6.9, 6.1 | **7.1, 6.1, 6.4** | 4 |
| The next day: versions | 162, 141, 165 | 13, 13, 15 | |
| The next day: quality | .9476; .431, .9475; .431, .9477; .430 | .9475; .428, .9475; .431, .9475; .432 | |

These machines were faster than those on which the goals were set, where the old jobs took 53, 114 and 117 s. So the ratios say more than the daily job's 20.0 s:
0.75 to the target, 0.61 for a cold job, and 0.22 for the daily one. The cold job's median recall is .008 lower here, and .002 lower in process.

The tables are those of the first deployment. The cold job before:

| | Start | Network | Counts | Rules |
|---|---|---|---|---|
| Rounds | 1 | 21 | 4 | 151 |
| Seconds; their limit | 8.0; 1.1 | 20.0; 11.6 | 7.5; 4.8 | 68.5; 46.6 |
| Round: median; slowest 1% | 8.01; 8.01 | 0.85; 1.68 | 1.92; 2.46 | 0.44; 0.55 |
| Half; 90%; all have begun | 5.82; 5.88; 7.09 | 0.11; 0.16; 0.26 | 0.27; 0.44; 0.49 | 0.08; 0.11; 0.18 |
| Half; 90%; all have arrived | 6.68; 6.71; 7.48 | 0.47; 0.47; 0.52 | 0.77; 1.18; 1.51 | 0.19; 0.25; 0.27 |
| One update: median; slowest 1% | 6.68; 6.95 | 0.47; 0.70 | 0.74; 1.45 | 0.19; 0.28 |
| Then screening; opening; step; snapshot | 0.11; 0.15; 0.17; 0.10 | 0.10; 0.03; 0.11; 0.08 | 0.16; 0.08; 0.03; 0.03 | 0.10; 0.02; 0.02; 0.03 |
| Most often last: member index (rounds) | 254 (1) | 1 (5), 23 (2) | 38 (1), 234 (1) | 0 (38), 254 (33) |
| MB to the leader; to the helper; from the leader | 90; 89; 113 | 929; 947; 410 | 407; 419; 197 | 2,225; 2,234; 871 |
| Leader, %: cpu; disk_wait; stolen; received; sent | 29; 0; 0; 11; 13 | 57; 0; 1; 68; 28 | 32; 0; 0; 68; 33 | 28; 0; 0; 44; 12 |
| Helper, %: cpu; disk_wait; stolen; received; sent | 8; 0; 1; 10; 0 | 15; 0; 1; 68; 0 | 16; 0; 1; 72; 0 | 15; 0; 10; 47; 0 |
| Screener, %: cpu; disk_wait; stolen; received; sent | 5; 0; 0; 3; 0 | 3; 0; 1; 2; 0 | 2; 0; 0; 1; 0 | 2; 0; 0; 1; 0 |
| Busiest member machine, %: cpu; disk_wait; stolen; received; sent | 17; 0; 0; 1; 2 | 19; 0; 0; 3; 15 | 18; 0; 0; 5; 22 | 25; 0; 1; 2; 14 |

To target: 46.2 s; its limit: 24.5 s

The cold job after:

| | Start | Network | Counts | Rules |
|---|---|---|---|---|
| Rounds | 1 | 8 | 4 | 58 |
| Seconds; their limit | 6.6; 1.1 | 8.0; 4.3 | 6.7; 4.8 | 38.2; 28.1 |
| Round: median; slowest 1% | 6.61; 6.61 | 0.95; 1.29 | 1.74; 1.94 | 0.63; 1.35 |
| Half; 90%; all have begun | 4.90; 5.02; 5.71 | 0.12; 0.18; 0.29 | 0.27; 0.44; 0.52 | 0.10; 0.15; 0.17 |
| Half; 90%; all have arrived | 5.53; 5.72; 6.12 | 0.52; 0.52; 0.55 | 0.80; 1.13; 1.27 | 0.28; 0.40; 0.43 |
| One update: median; slowest 1% | 5.53; 5.91 | 0.52; 0.59 | 0.79; 1.29 | 0.29; 0.43 |
| Then screening; opening; step; snapshot | 0.10; 0.20; 0.12; 0.07 | 0.10; 0.03; 0.11; 0.07 | 0.16; 0.08; 0.03; 0.03 | 0.10; 0.03; 0.04; 0.03 |
| Most often last: member index (rounds) | 254 (1) | 0 (1), 1 (1) | 46 (2), 211 (1) | 61 (25), 0 (5) |
| MB to the leader; to the helper; from the leader | 90; 89; 113 | 334; 342; 181 | 428; 440; 197 | 2,110; 2,127; 775 |
| Leader, %: cpu; disk_wait; stolen; received; sent | 21; 0; 1; 12; 16 | 62; 0; 2; 63; 32 | 33; 0; 0; 74; 34 | 32; 0; 3; 70; 23 |
| Helper, %: cpu; disk_wait; stolen; received; sent | 6; 0; 0; 12; 0 | 14; 0; 0; 64; 0 | 17; 0; 1; 76; 0 | 19; 0; 7; 72; 0 |
| Screener, %: cpu; disk_wait; stolen; received; sent | 3; 0; 0; 3; 0 | 2; 0; 0; 2; 0 | 2; 0; 0; 1; 0 | 2; 0; 0; 1; 0 |
| Busiest member machine, %: cpu; disk_wait; stolen; received; sent | 18; 1; 0; 1; 3 | 18; 0; 0; 4; 14 | 18; 0; 1; 5; 23 | 17; 0; 1; 3; 21 |

To target: 32.2 s; its limit: 18.3 s

The next day's job after. Its start includes the first count.

| | Start | Counts | Rules |
|---|---|---|---|
| Rounds | 1 | 3 | 9 |
| Seconds; their limit | 6.9; 1.4 | 6.0; 3.6 | 6.4; 4.4 |
| Round: median; slowest 1% | 6.94; 6.94 | 1.95; 2.55 | 0.66; 0.94 |
| Half; 90%; all have begun | 5.22; 5.38; 6.22 | 0.05; 0.08; 0.11 | 0.08; 0.12; 0.14 |
| Half; 90%; all have arrived | 5.94; 6.38; 6.58 | 0.83; 1.15; 1.38 | 0.28; 0.40; 0.44 |
| One update: median; slowest 1% | 5.94; 6.49 | 0.78; 1.28 | 0.30; 0.43 |
| Then screening; opening; step; snapshot | 0.16; 0.15; 0.02; 0.02 | 0.16; 0.08; 0.03; 0.02 | 0.10; 0.03; 0.04; 0.03 |
| Most often last: member index (rounds) | 107 (1) | 232 (2), 273 (1) | 232 (2), 19 (1) |
| MB to the leader; to the helper; from the leader | 153; 153; 120 | 299; 308; 120 | 328; 330; 103 |
| Leader, %: cpu; disk_wait; stolen; received; sent | 18; 0; 7; 19; 15 | 33; 0; 6; 69; 28 | 33; 0; 1; 70; 20 |
| Helper, %: cpu; disk_wait; stolen; received; sent | 6; 0; 0; 19; 0 | 14; 0; 1; 72; 0 | 19; 0; 3; 74; 0 |
| Screener, %: cpu; disk_wait; stolen; received; sent | 4; 0; 0; 3; 0 | 3; 0; 0; 2; 0 | 3; 0; 0; 1; 0 |
| Busiest member machine, %: cpu; disk_wait; stolen; received; sent | 21; 0; 0; 1; 4 | 19; 0; 0; 3; 18 | 17; 0; 1; 3; 21 |

## Earlier runs

One run each, on other machines, so they show the direction only.

| Commit | What it added | Network + counts + rule rounds | To target; whole job, s | Quality | The next day, s |
|---|---|---|---|---|---|
| 73629084 | | 26 + 4 + 151 | 55.2; 119.0 | .9473; .436 | 80.0 |
| 0010edce | One stopping rule, the first wide rounds, one initial snapshot | 14 + 4 + 55 | 37.3; 71.3 | .9469; .429 | |
| d159b5d2 | The short network stage, first samples, kept rules. One member machine lost 40% of its CPU time | 12 + 4 + 73 | 37.5; 80.9 | .9476; .434 | 31.2 |

## The start

Seconds from the submission, in the first deployment.

| Step | Cold, before (a separate run) | Cold, after | The next day, after |
|---|---|---|---|
| The client has the promoted model | 0.1 | 0.2 | 0.7 |
| It has read, fitted and split the table | 1.7 | 1.8 | 1.8 |
| The first; the last member has the announcement | 3.0; 3.6 | 3.1; 4.0 | 2.1; 3.0 |
| The client has scored the promoted model | | | 4.2 |
| The leader has the initial snapshot | 5.6 | 4.6 | 3.6 |
| The job has started | 5.8 | 4.7 | 4.9 |
| The last member has rows | 6.5 | 5.4 | 5.4 |
| The last update has arrived | 7.3 | 6.1 | 6.6 |
| The first version has committed | 8.4 | 7.0 | 7.1 |

| Change | Its own effect |
|---|---|
| The leader [computed every initial snapshot twice](../bugs/client/initial-snapshot-computed-twice.md) | The job starts after 4.7 s instead of 5.8 s. The first version came no earlier (8.6 s), because it then waited for the largest member |
| The largest members get the announcement first | Not timed alone. The announcement takes 0.6 to 1.4 s to reach all |
| A large member starts on a [first sample](slow-banks.md) | Nothing at first (8.5 s): the simulator's members share one thread, and the full sample's encoding blocked it. With a thread of its own, the slowest read fell from 2.7 to 0.4 s on the next day |
| A warm start keeps its parent's features | Checking them takes 0.1 s, where a fit takes 0.6 s. The read's other steps then parse the columns instead, so it fell only from 1.4 to 1.1 s |

What failed:

- **Scoring the promoted model beside the check of recent values.** The request was ready after 2.5 to 2.8 s, against 2.3 to 2.7 s, on a busy machine. Not adopted.
- **A shorter switch interval for the client's GIL,** because I suspected that encoding starves the upload. On one machine, the leader had the reference rows at once with either interval.
  So the 0.2 to 0.9 s that they take on three sites are probably the connection's ramp-up. That is not traced.
- **Wrong guess:** I expected the client's preparation to be the longest path. The leader's initial steps and the largest member's encoding were both longer.
- The profiles of the client and of a member's encoding are flat: no line has over a sixth. I changed neither.

## What stands in the way

- **The first version (6.1 s, against 4).** Its path is serial: the fit (1.8 s), the reference rows' upload (0.9 s), the initial steps (1.8 s, on under two cores), and a first round (2.3 s).
  Without the initial steps it would come after about 5 s, but three more rounds would delay the target. The next day's job waits 1.2 s for the client to score the promoted model,
  which the workers score again as the parent.
- **The target (32.5 s, against 25).** The limit for these bytes and rounds is 18.3 s, so the job is at 1.8 times its limit. The start is 5.5 s above its limit, the network 3.7 s,
  the counts 1.9 s and 17 rule rounds 2.8 s. The counts and the rules use the two inbound links to 70-76% until 90% have arrived, while the third link is idle.
- **The whole job (60 s, against 55).** The rules take 38 s, at 1.4 times their limit. A third route would take a third off their 17 s of uploads (calculated). Ending the stage
  ten rounds earlier would save 6 s, but the same threshold ends smaller tables below 0.6.0's quality.
- **The next day's job** spends 13 of its 20 s before its first rule round: the start, and counts that it repeats in full.

## What the speed costs in quality

`python -m benchmarks.quality.window.compare DATA_DIR --cases in-process --seeds 9101 9102 9103 9104 9105`. The tables were used for tuning, and these seeds were not, although their first results
prompted the attempt on `bank_pilot`. Bold marks a loss of over .0005 AUC or .005 recall.

| Table | 73629084: median | Worst | ec8f47d6: median | Worst |
|---|---|---|---|---|
| card_window | .9477; .431 | .9475; .429 | .9474; .429 | .9473; .424 |
| instant_scams | .9376; .292 | .9356; .287 | .9393; .298 | .9376; .295 |
| bank_pilot | .9345; .230 | .9343; .227 | .9343; **.224** | .9341; .214 |
| rules-1200k, at a654db39 | .9040; .145 | .9037; .143 | .9081; **.139** | .9077; .137 |
| census | .9538; .192 | .9534; .180 | .9539; .188 | .9536; .182 |
| diamonds | .9860; .459 | .9856; .439 | .9857; .496 | .9853; .439 |
| flights | .9044; .162 | .9003; .155 | .9047; .159 | .9027; .152 |
| hotels | .9479; .438 | .9459; .411 | .9499; .443 | .9456; .405 |
| movies | .9743; .548 | .9740; .534 | .9745; .547 | .9740; .534 |
| searches | .7290; .008 | .7271; .005 | **.7278**; .008 | .7257; .005 |
| stops | .8405; .015 | .8386; .014 | .8404; .015 | .8386; .014 |
| voters | .8822; .027 | .8820; .024 | .8821; .027 | .8814; .025 |
| wages | .9199; .093 | .9196; .077 | .9198; .093 | .9196; .077 |
