# The independent check of release 0.6.0

An independent model tester, who wrote none of the code, recorded what members, operators and analysts sent and received during faults, and checked the record against the promises.
**The runs at dfdafcda had no violation:** nine runs with 419 faults, at least 1,321 versions and 232 evaluations, and 11,698 recorded requests of operators, analysts and auditors.

## Method

All runs used the unchanged package, as separate processes on the loopback of one overloaded machine. Each had a new seed, and none was repeated. Three checkers read the records:

- **The request checker** of the [fault check](fault-check-of-0-6.md) imports nothing of fedauc. It replays the log by the manual's rules, and requires one order of all replies that respects real time.
  Its load has three models, eight `fedauc member` processes and concurrent operators, who submit, stage, cancel, evaluate, promote, revoke, renew and erase. Its proxy now also limits the links' rates. It is not in the repository.
- **The [independent campaign](final-check-of-0-5.md#method)** has two models, and recomputes each opened sum from the members' integers. 5% of the first model's members lie in every second job.
- **The [history checker](history-checker.md)** of `fedauc simulate --audit` recomputes each version's aggregate and pool from the payloads.

## Runs at dfdafcda

| Seed | Checker | Replicas; members; hostile | Conditions | Faults | Versions | Evaluations | Requests |
|---|---|---|---|---|---|---|---|
| 311 | Campaign | 3; 1,000; 50 | An archive and a restore from it, six generations | 36 | 120 | 6 | |
| 312 | Requests | 3; 8; 0 | 8 Mbit/s and 80 ms per member, 20 Mbit/s between replicas. An archive, a switch of it, restores, damaged sectors, and second faults during others | 46 | 273 | 67 | 3,403 |
| 313 | Requests | 5; 8; 0 | No archive. 15 clock jumps, sealed logs, rolled-back and replaced replicas | 121 | 223 | 63 | 3,650 |
| 314 | Requests | 3; 8; 0 | An archive, its outage and a restore. Worker hosts, partitions, and links of 64 kbit/s to 1 Mbit/s for some seconds | 114 | 191 | 54 | 4,645 |
| 315 | Campaign | 3; 40; 2 | 20 Mbit/s and 100 ms between replicas. An archive and a restore from it, eight generations | 34 | 192 | 8 | |
| 316 | Requests, the log's rules only | 3; 7; 0 | An S3 archive that loses replies. One fault or command during each pair of jobs | 16 | 140 | 34 | |
| 317 | Its own | 3; 6; 0 | Restores from copies, two of them taken during a job | 3 | Not counted | Not counted | |
| 318 | History | 5; 12; 1 | `fault_campaign` on `bank_pilot`, with worker hosts: each kind of fault once | 31 | 136 | 0 | |
| 319 | History | 3; 100; 5 | 900,000 rows of `card_window`. 5 Mbit/s and 40 to 160 ms per member, 100 Mbit/s per replica, and slow members | 18 | 46 | 0 | |

    python -m benchmarks.faults.independent.campaign RUN_DIR --seed 311 --seconds 600 --gap-seconds 10 --members 1000 --attacks --member-processes 4 --boosting-rounds 12 --network-rounds 8
    python -m benchmarks.faults.fault_campaign bank_pilot --output RUN_DIR --replicas 5 --worker-hosts 1 --cycles 1 --seed 318

Seeds 311 to 316 and 319 had jobs with a boosting stage, which was not looked up for the other two. Of the 419 faults, 168 were kills and pauses of members or worker hosts that overlapped other faults, in seeds 313 and 314.
Members also stopped the leader 16 times in seeds 311 and 315, during a counting round or an evaluation's refinement. Seeds 311 to 315 recorded 57,849 receipts.

Nine earlier runs of the same kinds, at 27f76293 with seeds 201 to 209, had at least 996 versions and no violation either. No run failed because of the harness.
The earlier run with 1,000 members ended before its first attacked job, so seed 311 ran longer.

## Verdicts

A verdict covers only the named clauses.

| Promises | Verdict | Basis |
|---|---|---|
| A reported version is never lost or changed, and numbers have no gaps | Held | Every version that a client read or a member adopted is in the final log, also after restores from the archive |
| Replies have one order, and no member goes back | Held | All answered reads and writes of seeds 312 to 314, 910 changes of model files, and 53,031 checks of the order with 1,000 members |
| An update counts at most once, and a receipt is final | Held | 48,569 applied updates, and 3,806 repeated ones. 624 sums were recomputed, and so were the 182 versions of seeds 318 and 319 |
| Nothing commits without a majority or a member quorum | Held | The campaigns' outages of a majority, and each version's members |
| Pooled scores keep their version, and members get exactly the logged rules | Held | Both campaigns, and the history checker |
| Each version records its held-out AUC | Held | 53 versions were scored again |
| 5% hostile members stay within the margin | Held, in three jobs | With 1,000 members, the attacked job had a test AUC of .8581 against .8596. With 40, both had .8595 against .8583 and .8609. Seed 319 excluded exactly its five hostile members |
| An evaluation counts no trained row, and has its rows' AUC | Held | All 232 were compared with the members' rows |
| A request has one job, a refusal is final, and a job never overrides an operator's promotion | Held | Seeds 311 to 315 |
| Revoked keys and analysts have no further rights, and the audit trail equals the log | Held | 54 confirmed revocations in seeds 312 to 314 |
| No client sees an entry that the archive lacks | Held | The directory archives of seeds 312 and 314 |
| A confirmed erasure leaves no chunk | Held | A search of the disks and archives after 11 erasures |
| No replica stores an update or a mask key | Held | `disk_audit` searched seed 319's replicas for 13,244 patterns. Their logs were equal |
| The cluster recovers without an operator | Held, without its time limits | No training job failed or stalled |

## What was found

No new bug. These results are documented behavior:

- Six evaluations failed because one member was in only one of two counts of the same rows. That is a [known issue](../../docs/reference/known-issues.md).
- Five of 31 copies of running replicas failed `fedauc verify`. All five were taken during a fault or a change, of a directory that was being replaced or had not caught up.
- Four of 13 erasures under load exited with 1 at their timeout of 15 s. Each waited for a job that used the table.

The campaign's count of "jobs that count merchants" is 0 although counting rounds ran. It looks for plans without lookup inputs, which those jobs now have. No rule depends on it.

## The checkers can fail

| Checker | Falsification | Detected |
|---|---|---|
| Requests | 14 changes of a record, such as a stale read, a gap, a doubled update, a lost accepted update and a revoked member's update | 14 of 14, in the records of seeds 312 and 314 |
| Campaign | Six of its 20 mutations, at 27f76293: a minority's commit, a doubled update, a sum scaled by 1.01, a wrong pool version, an evaluation of trained rows, and no screening | 6 of 6 |
| `disk_audit` | A file with one mask key in a replica's directory, at 27f76293 | Yes |

The history checker's own tests falsify its histories. This check did not repeat that.

## Not checked

Separate machines, power loss, full disks, memory snapshots, upgrades from earlier releases, and every time limit. The run with 1,000 members had no slow links, and only one attacked job.
No member lied in the runs of the request checker, which recomputes no sum. Three attacked jobs do not establish the margin. No checker recomputes screening's decisions from the members' rows, or a member's gradient.
The faults stayed within the manual's fault model, so the known losses without an archive were not provoked.
