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
