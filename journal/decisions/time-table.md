# Where the main job's time goes

## Questions for separate machines

On one machine, the members, the replicas and the simulated links share 32 cores. So it cannot answer these:

1. In each phase of `card_window`, when have half, 90% and all of the uploads arrived, and what do the machines do until then?
2. How long does the runbook's second day take: a warm start on a moved window, with a promoted model?
3. What breaks with 3,000 members, with five replicas, and with a replica that has a tenth of the bandwidth?

The smallest layout that answers them has three replicas, the operator and nine member machines. Two such deployments run at once, which costs the same machine time as one after the other.

## Method

The main job is a default job on `card_window`. Its figure is the time from the submission to the first committed version from which the model stays at the target: pooled LightGBM less .002 AUC and
.01 recall at 0.1% false positives, on the test table. LightGBM has .9473 and .421 with 300 members, and .9488 and .401 with 1,000.

Three replicas of 8 cores and 1 Gbit/s are at sites 55, 55 and 80 ms apart, with 30 ms inside a site. The operator has one such machine, and the members share nine. All are virtual machines on shared hosts, joined by
software tunnels with an MTU of 60,000 bytes. Their speeds differ, and `stolen` is the CPU time that other tenants took.

    export OPENBLAS_NUM_THREADS=1; J="python -m benchmarks.faults.distributed_job"
    python -m benchmarks.speed.tracing usage DIR INTERFACE &                  # on every machine
    $J replica DEPLOYMENT/replicas/ID --output DIR --trace                    # on each replica's machine
    $J members DEPLOYMENT INDEX 9 --data DATA --output DIR --scenario EMPTY   # on each member machine
    $J job DEPLOYMENT --data DATA --output DIR --seed SEED --member-count N --settle-seconds 15 --save-models
    python -m benchmarks.speed.tracing history DIR                            # on each member machine, after its members stop
    python -m benchmarks.speed.distributed_target DIR DATA --lightgbm AUC RECALL --stride 12
    python -m benchmarks.speed.time_table DIR --replica DIR... --members DIR... --target-version VERSION

The two daily jobs use the runbook's job file, on the windows of `benchmarks.speed.move_window`. Each has 29 of the 30 days, and both are scored against the whole table's target.

- A round runs from the leader's proposal of its base to its own proposal. The first runs from the submission. Times within a round count from its start, and are medians over the rounds.
- An update has *begun* when its member has the model and its rows, and has *arrived* when the leader has checked both shares. The time from 90% to all is the long tail.
- The *limit* takes the measured bytes and rounds as given. It has the busiest link direction's bytes at 125 MB/s, and six one-way trips (0.19 s) per round. It has no computation.
- The rows in % cover the time up to 90% of the arrivals. `received` and `sent` are shares of 1 Gbit/s. A machine waits for the rest of the time.
- *Counts* includes the round that delivers the counted columns.

## Before: c61e260f, one run each

| Job | To target, s | Its limit | Whole job, s | Its limit | Submission, s | Final AUC; recall |
|---|---|---|---|---|---|---|
| 300 members, first day | 97 | 46 | 190 | 89 | 5.7 | .9483; .434 |
| The next day's warm start | 51 | 27 | 124 | 73 | 7.9 | .9487; .438 |
| 1,000 members | 151 | 94 | 290 | 175 | 8.5 | .9503; .422 |

300 members, first day:

| | Start | Network | Counts | Rules |
|---|---|---|---|---|
| Rounds | 1 | 30 | 4 | 151 |
| Seconds; their limit | 10.3; 1.1 | 50.6; 22.3 | 18.6; 13.7 | 109.6; 51.4 |
| Round: median; slowest 1% | 10.26; 10.26 | 1.62; 2.43 | 4.84; 5.19 | 0.71; 1.05 |
| Half; 90%; all have begun | 5.51; 6.37; 13.65 | 0.12; 0.20; 0.85 | 0.41; 0.87; 2.18 | 0.08; 0.17; 0.43 |
| Half; 90%; all have arrived | 6.61; 6.82; 7.78 | 0.66; 0.70; 1.05 | 2.71; 3.48; 4.37 | 0.21; 0.30; 0.51 |
| One update: median; slowest 1% | 6.61; 7.29 | 0.67; 0.91 | 2.71; 4.18 | 0.21; 0.48 |
| Then screening; opening; step; snapshot | 0.08; 0.27; 0.23; 0.19 | 0.08; 0.06; 0.16; 0.22 | 0.08; 0.13; 0.07; 0.04 | 0.08; 0.05; 0.05; 0.03 |
| Most often last: member index (rounds) | 29 (1) | 115 (11), 41 (2) | 17 (1), 23 (1) | 115 (117), 59 (8) |
| MB to the leader; to the helper; from the leader | 90; 88; 114 | 2,045; 2,074; 588 | 1,172; 1,202; 549 | 2,819; 2,809; 863 |
| Leader, %: cpu; disk_wait; stolen; received; sent | 22; 0; 0; 10; 13 | 38; 0; 14; 75; 21 | 28; 0; 12; 66; 31 | 27; 0; 4; 46; 10 |
| Helper, %: cpu; disk_wait; stolen; received; sent | 10; 0; 1; 10; 0 | 18; 0; 6; 75; 0 | 18; 0; 1; 67; 0 | 16; 0; 2; 45; 0 |
| Screener, %: cpu; disk_wait; stolen; received; sent | 7; 0; 1; 2; 0 | 3; 0; 0; 2; 0 | 3; 0; 0; 1; 0 | 3; 0; 0; 1; 0 |
| Busiest member machine, %: cpu; disk_wait; stolen; received; sent | 25; 0; 0; 1; 2 | 19; 0; 46; 2; 21 | 17; 0; 39; 4; 20 | 26; 0; 1; 2; 15 |

The next day's warm start:

| | Start | Network | Counts | Rules |
|---|---|---|---|---|
| Rounds | 1 | 9 | 4 | 151 |
| Seconds; their limit | 11.1; 1.2 | 13.2; 6.7 | 18.2; 13.7 | 80.2; 51.6 |
| Round: median; slowest 1% | 11.14; 11.14 | 1.44; 1.83 | 4.22; 5.71 | 0.52; 0.64 |
| Half; 90%; all have begun | 7.86; 7.98; 10.56 | 0.12; 0.18; 0.55 | 0.35; 0.55; 1.13 | 0.08; 0.12; 0.24 |
| Half; 90%; all have arrived | 8.48; 8.53; 10.65 | 0.68; 0.72; 0.91 | 2.51; 3.38; 3.97 | 0.21; 0.27; 0.31 |
| One update: median; slowest 1% | 8.48; 9.04 | 0.69; 0.87 | 2.69; 3.79 | 0.21; 0.31 |
| Then screening; opening; step; snapshot | 0.08; 0.07; 0.14; 0.20 | 0.08; 0.05; 0.14; 0.20 | 0.08; 0.12; 0.07; 0.03 | 0.08; 0.05; 0.05; 0.03 |
| Most often last: member index (rounds) | 289 (1) | 71 (1), 109 (1) | 113 (1), 122 (1) | 115 (32), 254 (21) |
| MB to the leader; to the helper; from the leader | 90; 89; 127 | 616; 628; 173 | 1,172; 1,202; 554 | 2,812; 2,859; 858 |
| Leader, %: cpu; disk_wait; stolen; received; sent | 11; 0; 1; 8; 12 | 37; 0; 7; 74; 20 | 25; 0; 1; 68; 32 | 30; 0; 2; 54; 11 |
| Helper, %: cpu; disk_wait; stolen; received; sent | 6; 0; 0; 8; 0 | 19; 0; 1; 75; 0 | 18; 0; 1; 69; 0 | 18; 0; 1; 53; 0 |
| Screener, %: cpu; disk_wait; stolen; received; sent | 4; 0; 0; 2; 0 | 3; 0; 0; 2; 0 | 3; 0; 0; 1; 0 | 3; 0; 1; 1; 0 |
| Busiest member machine, %: cpu; disk_wait; stolen; received; sent | 18; 0; 2; 1; 2 | 19; 0; 5; 2; 22 | 16; 0; 5; 4; 22 | 39; 0; 11; 2; 14 |

1,000 members:

| | Start | Network | Counts | Rules |
|---|---|---|---|---|
| Rounds | 1 | 22 | 4 | 151 |
| Seconds; their limit | 14.0; 2.7 | 57.5; 38.2 | 55.0; 40.7 | 162.0; 93.3 |
| Round: median; slowest 1% | 13.96; 13.96 | 2.60; 3.21 | 13.50; 14.76 | 1.09; 1.48 |
| Half; 90%; all have begun | 8.56; 8.86; 13.21 | 0.27; 0.47; 0.76 | 0.79; 1.30; 1.79 | 0.11; 0.17; 0.33 |
| Half; 90%; all have arrived | 10.06; 10.26; 12.80 | 1.09; 1.59; 2.01 | 6.58; 11.34; 13.01 | 0.44; 0.72; 0.83 |
| One update: median; slowest 1% | 10.06; 10.50 | 1.12; 1.84 | 6.65; 13.54 | 0.44; 0.98 |
| Then screening; opening; step; snapshot | 0.12; 0.10; 0.19; 0.28 | 0.12; 0.03; 0.15; 0.23 | 0.12; 0.25; 0.08; 0.03 | 0.11; 0.04; 0.06; 0.04 |
| Most often last: member index (rounds) | 18 (1) | 272 (2), 908 (2) | 389 (1), 483 (1) | 2 (29), 39 (15) |
| MB to the leader; to the helper; from the leader | 214; 217; 311 | 4,165; 4,256; 1,253 | 3,324; 3,405; 1,914 | 7,997; 7,906; 2,768 |
| Leader, %: cpu; disk_wait; stolen; received; sent | 29; 0; 9; 16; 24 | 40; 0; 7; 90; 28 | 28; 0; 2; 58; 33 | 34; 0; 5; 59; 18 |
| Helper, %: cpu; disk_wait; stolen; received; sent | 17; 0; 4; 16; 0 | 29; 0; 7; 94; 0 | 16; 0; 60; 51; 0 | 21; 0; 50; 56; 0 |
| Screener, %: cpu; disk_wait; stolen; received; sent | 5; 0; 0; 2; 0 | 4; 0; 1; 1; 0 | 4; 0; 0; 0; 0 | 3; 0; 0; 1; 0 |
| Busiest member machine, %: cpu; disk_wait; stolen; received; sent | 28; 0; 2; 2; 4 | 14; 0; 7; 4; 29 | 11; 0; 9; 4; 17 | 21; 0; 2; 2; 16 |

### What the machines wait for

- **Until 90% have arrived, they wait for the two inbound links.** Those are 75 to 94% busy in a network round, while no machine uses over 40% of its cores and none waits for its disk. The screener's link is idle.
- **Then the links wait.** With 300 members, a network round spends 0.2 to 0.35 s on its tail, and 0.5 s on screening, the step and the snapshot. That is half of the round.
- **The last members are the largest, or are on a slow machine.** In the first day's job, one member machine lost 46% of its CPU time to other tenants, and one member was last in 117 of 151 rule rounds. A rule round took 0.71 s
  there, and 0.52 s in the next job on the same machines. With 1,000 members the last one varies: it is the last in the link's queue. The first round waits 1 to 2.5 s for the largest members to read their files.
- **The counts cost a third of the time with 1,000 members,** and a third of the warm start's.

Every job is near twice its limit. So the bytes and the round count must fall, and the computation between two collections.

## Questions for the second and third runs

After the first changes: which phase is now the largest, and do 3,000 members get through the counts? At the end: the same jobs before and after, in turns on the same machines, three times per size, and the cost of a leader's crash in a counting round.

## After: 89fb37d5 against c61e260f

Four deployments ran at once, and each ran the two commits in turns. The seeds 8201 to 8203 had no part in tuning. The member machines scored the same versions as the method above, which is quicker.
Cells list the three runs. Bold marks a missed goal.

| Job | Goal, s | To target before, s | After, s | Its limit after, s | Whole job before; after, s |
|---|---|---|---|---|---|
| 300 members, first day | 45 | 73.9, 88.3, 81.1 | 42.4, **51.4, 45.9** | 22, 26, 24 | 150, 159, 152; 116, 113, 98 |
| The next day's warm start | Under a cold job's | 50.6, 56.1, 61.0 | 33.6, 32.1, 32.5 | 16, 16, 18 | 108, 118, 136; 101, 85, 93 |
| 1,000 members | 80 | 166.7, 139.5, 146.5 | 70.5, 69.2, 69.7 | 49, 49, 50 | 257, 262, 260; 158, 164, 165 |
| The submission with a promoted model | 5 | 10.1, 7.6, 9.1 | **5.09, 5.06,** 4.40 | | |

| Final AUC; recall | Before | After |
|---|---|---|
| 300 members | .9483; .439, .9484; .434, .9483; .437 | .9483; .437, .9479; .431, .9481; .432 |
| The warm start | .9484; .435, .9485; .437, .9486; .436 | .9487; .437, .9479; .432, .9484; .435 |
| 1,000 members | .9504; .419, .9507; .422, .9504; .418 | .9503; .415, .9501; .418, .9503; .420 |

The medians lose .0002 AUC and .0044 recall with 300 members, which is close to the allowed .005. [Five seeds in process](round-count.md#final-quality) lost less. The submission's time
leaves out the start of Python, which the command adds. In the slowest job before, the leader changed the helper in a counting round.

300 members, the median run:

| | Start | Network | Counts | Rules |
|---|---|---|---|---|
| Rounds | 1 | 18 | 4 | 131 |
| Seconds; their limit | 6.8; 1.2 | 18.6; 10.0 | 7.2; 4.8 | 64.4; 40.5 |
| Round: median; slowest 1% | 6.81; 6.81 | 0.99; 1.42 | 1.79; 2.18 | 0.47; 0.65 |
| Half; 90%; all have begun | 4.18; 4.45; 5.93 | 0.11; 0.16; 0.24 | 0.28; 0.42; 0.54 | 0.08; 0.13; 0.17 |
| Half; 90%; all have arrived | 4.83; 4.94; 6.32 | 0.50; 0.50; 0.60 | 0.86; 1.17; 1.40 | 0.19; 0.27; 0.30 |
| One update: median; slowest 1% | 4.83; 5.11 | 0.50; 0.69 | 0.80; 1.37 | 0.20; 0.32 |
| Then screening; opening; step; snapshot | 0.10; 0.15; 0.13; 0.11 | 0.10; 0.03; 0.11; 0.09 | 0.16; 0.04; 0.02; 0.03 | 0.10; 0.02; 0.02; 0.03 |
| Most often last: member index (rounds) | 289 (1) | 61 (4), 6 (2) | 95 (2), 6 (1) | 6 (20), 1 (9) |
| MB to the leader; to the helper; from the leader | 90; 89; 121 | 803; 824; 365 | 409; 419; 199 | 1,935; 1,941; 760 |
| Leader, %: cpu; disk_wait; stolen; received; sent | 23; 0; 0; 14; 19 | 65; 0; 1; 65; 28 | 31; 0; 0; 67; 33 | 30; 0; 1; 40; 12 |
| Helper, %: cpu; disk_wait; stolen; received; sent | 9; 0; 0; 14; 0 | 18; 0; 0; 69; 0 | 20; 0; 1; 71; 0 | 18; 0; 1; 43; 0 |
| Screener, %: cpu; disk_wait; stolen; received; sent | 5; 0; 0; 3; 0 | 3; 0; 1; 2; 0 | 3; 0; 0; 1; 0 | 3; 0; 0; 1; 0 |
| Busiest member machine, %: cpu; disk_wait; stolen; received; sent | 29; 0; 1; 1; 3 | 18; 0; 1; 3; 19 | 20; 0; 5; 4; 21 | 32; 0; 8; 2; 13 |

Its next day:

| | Start | Network | Counts | Rules |
|---|---|---|---|---|
| Rounds | 1 | 7 | 4 | 151 |
| Seconds; their limit | 6.1; 1.2 | 7.8; 4.2 | 7.4; 4.8 | 70.3; 46.6 |
| Round: median; slowest 1% | 6.13; 6.13 | 0.98; 1.62 | 1.89; 2.27 | 0.46; 0.52 |
| Half; 90%; all have begun | 4.55; 4.70; 5.63 | 0.13; 0.19; 0.25 | 0.28; 0.43; 0.58 | 0.08; 0.13; 0.16 |
| Half; 90%; all have arrived | 4.93; 5.07; 5.76 | 0.51; 0.51; 0.64 | 0.83; 1.16; 1.44 | 0.19; 0.26; 0.29 |
| One update: median; slowest 1% | 4.93; 5.21 | 0.51; 0.79 | 0.80; 1.43 | 0.19; 0.29 |
| Then screening; opening; step; snapshot | 0.10; 0.04; 0.13; 0.11 | 0.10; 0.03; 0.11; 0.10 | 0.16; 0.04; 0.02; 0.03 | 0.10; 0.02; 0.02; 0.03 |
| Most often last: member index (rounds) | 254 (1) | 152 (3), 34 (1) | 244 (2), 56 (1) | 6 (47), 62 (10) |
| MB to the leader; to the helper; from the leader | 90; 89; 122 | 346; 357; 135 | 409; 420; 203 | 2,229; 2,235; 859 |
| Leader, %: cpu; disk_wait; stolen; received; sent | 15; 0; 0; 14; 19 | 61; 0; 0; 69; 26 | 32; 0; 0; 68; 34 | 30; 0; 1; 42; 11 |
| Helper, %: cpu; disk_wait; stolen; received; sent | 7; 0; 0; 14; 0 | 18; 0; 0; 72; 0 | 19; 0; 0; 71; 0 | 18; 0; 0; 45; 0 |
| Screener, %: cpu; disk_wait; stolen; received; sent | 3; 0; 0; 3; 0 | 3; 0; 0; 2; 0 | 2; 0; 0; 1; 0 | 3; 0; 0; 1; 0 |
| Busiest member machine, %: cpu; disk_wait; stolen; received; sent | 22; 0; 0; 1; 3 | 16; 0; 3; 3; 20 | 23; 0; 2; 4; 19 | 32; 0; 0; 2; 13 |

1,000 members, the median run:

| | Start | Network | Counts | Rules |
|---|---|---|---|---|
| Rounds | 1 | 19 | 4 | 151 |
| Seconds; their limit | 8.3; 2.4 | 30.8; 22.5 | 15.3; 13.2 | 109.0; 83.2 |
| Round: median; slowest 1% | 8.25; 8.25 | 1.55; 2.44 | 3.74; 4.28 | 0.71; 0.94 |
| Half; 90%; all have begun | 5.25; 5.66; 7.42 | 0.23; 0.40; 0.47 | 0.67; 1.15; 1.35 | 0.12; 0.17; 0.21 |
| Half; 90%; all have arrived | 6.27; 6.81; 7.86 | 0.69; 0.97; 1.16 | 1.82; 3.03; 3.34 | 0.33; 0.46; 0.52 |
| One update: median; slowest 1% | 6.27; 7.11 | 0.73; 1.56 | 1.83; 3.40 | 0.33; 0.51 |
| Then screening; opening; step; snapshot | 0.11; 0.09; 0.11; 0.08 | 0.09; 0.06; 0.11; 0.11 | 0.15; 0.06; 0.02; 0.03 | 0.09; 0.05; 0.02; 0.03 |
| Most often last: member index (rounds) | 690 (1) | 205 (6), 351 (4) | 351 (2), 153 (1) | 81 (101), 205 (24) |
| MB to the leader; to the helper; from the leader | 213; 214; 282 | 2,338; 2,361; 1,053 | 1,159; 1,187; 703 | 6,760; 6,800; 2,624 |
| Leader, %: cpu; disk_wait; stolen; received; sent | 30; 0; 0; 25; 33 | 56; 0; 2; 88; 42 | 35; 0; 1; 71; 44 | 47; 0; 2; 72; 26 |
| Helper, %: cpu; disk_wait; stolen; received; sent | 14; 0; 0; 23; 0 | 27; 0; 0; 88; 0 | 23; 0; 0; 72; 0 | 31; 0; 3; 76; 1 |
| Screener, %: cpu; disk_wait; stolen; received; sent | 5; 0; 1; 3; 0 | 4; 0; 0; 1; 0 | 4; 0; 0; 1; 0 | 4; 0; 0; 1; 0 |
| Busiest member machine, %: cpu; disk_wait; stolen; received; sent | 36; 0; 3; 4; 6 | 20; 0; 8; 5; 26 | 16; 0; 1; 6; 21 | 32; 0; 3; 4; 21 |

### Each change's gain

No change ran alone on separate machines. But each acts on its own phase or count, so these medians of the three runs separate them. Pairs are for 300 / 1,000 members.

| Change | Before | After | Gain to target, s |
|---|---|---|---|
| [The submission and the members' load](submission-critical-path.md): the start | 11.2 / 13.6 s | 7.5 / 8.3 s | 4 / 5 |
| [Fewer network rounds](round-count.md) | 26 / 24 | 19 / 20 | 10 / 10, at the earlier round time |
| [Rotated terms](term-rotation.md): the 90% arrival in a network round, in one pair | .67 / 1.61 s | .50 / .97 s | 3 / 11 |
| [The round's computation](round-computation.md): its tail, step and snapshot, in that pair | .53 / .69 s | .30 / .41 s | 4 / 5 |
| [Shared cells](count-sketch.md): the counts | 17.4 / 55.2 s | 7.2 / 15.6 s | 10 / 40 |
| The last three together: a rule round | .56 / .83 s | .53 / .70 s | 1 / 3 |
| Their cost: rule rounds to the target | 22 / 18 | 27 / 21 | -3 / -2 |

### Between the two

One run at f866f268 took 39 s with 300 members, 25 s for the next day, and 84 s with 1,000. It showed that [rounds closed too early](../bugs/rounds/rounds-close-during-uploads.md).
With that fix, the same seed took 72 s on other machines. I had expected the trace to show idle links, and not missing members.

## At the limits

Each is one run.

| Case | c61e260f | After |
|---|---|---|
| 3,000 members, five replicas | Network rounds of 5.4 s. The second count [overloaded the helper's link](../bugs/transport/overload-mistaken-for-other-traffic.md), and ended the epoch. After a leader's kill, a version took 121 s | At f1f04415: 3.1 s, counts of 8 to 12 s, and rule rounds of 1.5 s. No election or new epoch in 81 versions, after which I cancelled the job |
| 3,000 members, three replicas | | At f866f268: the whole job in 338 s |
| The helper's link falls to 100 Mbit/s, with 300 members | In 0.5.0 it stayed the helper, at 1.7 s per rule round | At f866f268: [replaced](slow-helper.md) after rounds of 1.5, 1.7 and 1.3 s. The first had 283 members |
| The leader is killed a second into a counting round, with 1,000 members | 20.5 s to the next commit, where 14 s are usual | At f1f04415: 5.9 s, where 3.8 s are usual |

## Attacks

A small set's `isotropic_noise` with `count_inflation` had once ended .005 AUC lower with the shorter stage. I repeated it in process on `card_window`, to the final model.
The figures are on the report rows, where honest jobs have about .952.

| Seed | c61e260f | 2e564375 |
|---|---|---|
| 33, as before | .9486; .422 | .9483; .418 |
| 41 | .9488; .426 | .9493; .431 |
| 42 | .9485; .418 | **.9465; .411** |

So that loss did not repeat, and another seed lost .002. All are within the margin of .009. In six other pairs, a tester found equal AUCs, but **fewer attackers were named** in each.
[A flipped count](../bugs/screening/flipped-count-passes-screening.md) cost more with shared cells, until a later fix. No large set ran against the final code.

## What stands in the way

- **With 1,000 members, the bytes.** The job takes 1.4 times its limit, and the inbound links are 70 to 88% busy until 90% have arrived. Only fewer bytes help: a word has 32 bits, and every legitimate term is in every rule round.
  Rotating more cost recall, and narrower rings weaken the masks.
- **With 300 members, the chain between two collections.** The job takes 1.9 times its limit. In a network round, half and 90% of the updates are both checked at 0.50 s. So checks wait for the
  parent's evaluation and commit, and for the round's vectors, and no longer for the link. That is inferred from these times, and not traced.
- **The start** takes 7 to 8 s, against a limit of 1 to 2 s. A cold job waits about 2 s for the leader's initial steps, and 1.4 s for the largest member's file.
- **The rule rounds to the target** vary from 19 to 30 by seed and machine, which is most of the runs' spread. The recall gains about .0005 per round there.
- **A warm start grows all rules again,** so it needs as many rule rounds as a cold job.
- **A leader with a slow link** keeps its role.

## Question for the last run

The counts have had up to 5.5 times the noise since those runs, and screening has changed. How long do the same three jobs take on the final code?
One machine cannot tell, because the members would share their cores with the replicas. The smallest layout is one deployment of 13 machines per member count.

## The last run: dfdafcda

Two deployments ran at once, without tracing, on the seeds 8501 to 8503, and 8511 to 8513 for the warm starts. During the third runs, the operator's machine scored earlier versions at the lowest priority.
The hosts were busy: other tenants took 5% to 60% of the replicas' and members' busy CPU time. So 89fb37d5 ran once on the same machines, with the second seed. That is a control, and no comparison of three pairs.

| Job | To target, s | Whole job, s | Final AUC; recall | 89fb37d5: to target; whole job, s |
|---|---|---|---|---|
| 300 members, first day | 48.9, 84.1, **never** | 137, 166, 119 | .9475; .432, .9476; .432, .9457; **.404** | 57.0; 140 |
| The next day's warm start | 39.3, 52.5, 44.4 | 117, 132, 111 | .9477; .429, .9478; .428, .9472; .430 | |
| 1,000 members | 80.5, 74.7, 65.2 | 180, 168, 155 | .9500; .415, .9498; .419, .9496; .414 | 68.8; 153 |

- The control took 57 s where its commit had taken 42 to 51 s, so the machines explain a part of the longer times. [On one idle machine](cost-of-the-0-6-fixes.md#the-fixes-after-the-speed-work), whole jobs take as long as before.
- The run of 84 s reached the target at version 70, against 45 in the first run and 50 in the control. Many of its rounds closed without a few members. Its cause was not traced.
- The third run's last version [lowered its rules' weight](../bugs/trees/blend-selection-lowers-proven-rules.md). The version before it was above the target.
- No job had an election, or excluded a member.
