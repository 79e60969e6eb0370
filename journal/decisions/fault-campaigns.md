# Fault campaigns and the review before them

**Problem.** The deterministic simulator covers the state machines, but not sockets, processes, real
disks or timing. Two campaigns cover those: `benchmarks/faults/fault_campaign.py` on one machine, and
`benchmarks/faults/distributed_job.py` on 26. The docs have the current figures.

## Found by reading the code

| Bug | Effect | Fix |
|---|---|---|
| A read confirmed for a dead worker reached its replacement, whose read IDs restart at 1 | Restarted members could skip the linearizable read | Reads are bound to the worker's start |
| A reconnection or an expired update renewed a member's pacing deadline | Hostile members, or one that reconnects, could stall a round forever | Waits count from the round's opening |
| Subscribing with an old position renewed the message allowance | Up to 2,000 models per second for each hostile member | Only a newer model renews it |
| A withdrawn decline came back after a worker restart | The member was not awaited again | An update clears the decline |

Each has a test in `tests/rounds/worker/test_state_machine.py` that failed before its fix. A test with
randomly delaying members passed on the old code too, and was dropped. 852 jobs with admissible extreme
values (zeros, 1e-38, 65,536, row counts of 2^32 - 1) failed none.

## Found by checking each documented promise

A second review listed every promise about faults in the README and docs/, and looked for its check. The
five promises of the history checker were covered. The operator's procedures were not, and neither was
the state that the checker does not recompute. Writing those checks found three bugs.

| Bug | Effect | Fix |
|---|---|---|
| The history after `fedauc recover` reused the terms of the discarded one | A returning replica matched the leader by (index, term) and kept its own entries, without an error. In two of three scripted schedules it then became the leader. The old test passed only because no election had happened in the discarded part. | `recover` adds the Unix time to the term. A fixed step would collide when one backup is restored twice. |
| A restarted replica learned of revocations only after its recovery | A replaced, revoked machine voted in that recovery: a second stale disk, beyond the fault budget | Revoked serials are also kept in a local file. A wiped replica still admits that machine until it has caught up. |
| A restarted member counted every earlier round as missed | Its first batch was up to `rounds` times too large. The update was valid, but the model depended on the restart. | The first update covers one round |

The third came from comparing a run through 21 kinds of fault with a fault-free run, bit for bit, with
`quorum_fraction = 1`. The two agreed through all 18 replica and worker faults, and diverged at the first
member restart.

Two sentences in the docs were false, and were corrected instead of the system:

- "Restoring a machine snapshot is a rollback." With its memory, the process does not start again, so it
  skips recovery. Detecting that needs a hypervisor's generation counter.
- "One unreachable replica does not stop training." It does for a member that cannot reach the leader.
  Stepping down on such reports would let hostile members force elections.

## Found by the campaigns

No run had a violation. The failures were crashes and lost time.

| Symptom | Cause | Change and its effect |
|---|---|---|
| Loading a scenario crashed the interpreter | msgspec 0.23 mishandles a union of a constrained number and a fixed-length tuple | Ranges are lists |
| A member process aborted silently in 2 of the first 5 runs (seeds 1 and 4) | aiofastnet closed a socket that its transport still polled, when a connection attempt was cancelled. `strace` showed `epoll_ctl` on closed descriptors. | The client opens its own socket: 66 such calls fell to 0 in a stress run, and the same seeds passed |
| Wide-area rounds took 0.476 s with a leader 25% busy | About 1% of the messages needed a TCP retransmission, so every round waited for the straggler timeout | `straggler_timeout_seconds = 0` gave 0.383 s. Not waiting for a 3% tail gave 0.265 s. A later run, with smaller messages and other changes, gave 0.192 s. |
| A leader kill cost 2.59 s | The new leader fell silent while 1,000 updates arrived, and was deposed | Not seen again in 60 trials, 20 of them before fragments counted as heartbeats, so the cause is not proven |
| A leader pause cost 2.63 s (1 of 40 trials; the others 0.82 to 1.77 s) | A replica that had just restarted won, before the members had reconnected to it | Such a replica lets its peers campaign first, and members reconnect sooner: 0.74 to 1.43 s in 20 trials |
| Power loss on all replicas cost 13.4 and 21.6 s, although a leader served after 8 s | No reset reaches an idle connection, so members noticed at their next ping, every 10 s | Pings every 2.5 s: 8.6 and 10.9 s, in a run without slow members and with a faster start |

## Mistakes in the campaigns

- A "kill majority" fault had a commit gap of 1.85 s, less than its 3 s duration. It looked like a commit
  without a majority, but only two replicas had been killed: the third target was still recovering and
  was skipped. Targets are now drawn from the recovered replicas.
- One power loss landed after its job had ended, and is not counted. The job is now cancelled after the
  last fault instead of at a fixed time.
- A fault's commit gap includes any stall that overlaps it, such as the first round's file loading or the
  recovery from the previous fault.

## Quality under faults

With all 50 hostile members excluded, five runs ended at AUC 0.9311, 0.9322, 0.9325, 0.9273 and 0.9272,
where the hostile members held 4.0, 4.1, 5.8, 7.4 and 9.8% of the fraud rows. An all-honest run without
faults reached 0.9339, so the last two are 0.0066 below it. The withheld rows are the likely cause; that
was not verified.

## The repeat at commit 858557c

Both campaigns and the 100,000 schedules ran again after the fixes above and the last changes to learning.
None had a violation or a hang, and each was run once.

| Measurement | Before | At 858557c |
|---|---|---|
| Median wide-area round | 0.19 s, of which replication 0.04 s | 0.245 s, of which replication 0.075 s |
| Time to target without faults | 32 s, one job | 29.0, 29.3 and 34.3 s |
| Commit gap of a leader kill or pause | 0.74 to 1.43 s | 0.91 to 1.48 s |
| Power loss on all replicas | 8.6 and 10.9 s | 8.9 and 9.1 s, now with slow and hostile members |
| Final AUC of the one-machine campaign | 0.9272 to 0.9325 | 0.9318 to 0.9344, on other seeds and so other hostile members |

The two wide-area runs are not a comparison of code. In this one the leader's second-nearest follower was
55 ms away, and the earlier run's site layout was not recorded.

- After a 6 s partition of every replica, commits resumed 4 s after the repair. TCP's retransmission backoff
  is the likely cause, since the connections stay open for 30 s; that was not verified.
- One of the 26 scheduled process faults, a rollback, was skipped: it came 8 s after a kill of all replicas,
  and disk faults require that every replica has recovered.
- A rehearsal charged a follower's pause with 8.5 s, about the time between two jobs. `check` now labels gaps
  that span a job's start.
- The schedules produce a `superseded` receipt once in 100,000, so that answer now has a direct test.
- `no-crash-vectors` is detected in none of the first 1,000 seeds, and in 8 of 100,000. The scripted
  forgotten-vote schedule is what protects it in CI.

Six one-machine runs had 276 faults. The run on separate machines had five replicas of 8 cores and 20 member
machines, and recomputed 800 versions from 729,800 payloads:

| Fault | Count | Longest commit gap, s |
|---|---|---|
| Two replicas cut off for 6 s, once in one direction only | 4 | 0.3 to 2.7 |
| One site cut off for 6 s, with a third of the members | 1 | 6.5 |
| Every replica cut off from the others for 6 s | 1 | 10.3 |
| Power loss on one replica for 3 s | 3 | 1.5, 3.3, * |
| Power loss on all replicas for 3 s | 2 | 8.9, 9.1 |
| Leader killed, paused, wiped or rolled back for 3 s | 8 | 1.5 to 3.8 |
| Follower killed, paused, wiped or rolled back for 3 s | 7 | 0.3 to 4.3, * |
| Worker killed or paused | 4 | 2.8 to 3.4, * |
| A majority killed or paused for 3 s | 4 | 3.9 to 7.5 |
| All replicas killed for 3 s | 2 | 6.5, 7.9 |

A `*` is a fault whose gap (10 to 11 s) spans the start of the next job. A gap includes waits for slow
members, and the recovery from the previous fault, which can be as little as 8 s earlier. During the
partitions and power losses the disks were capped at 400 operations per second.

The limit is the network's latency. Of a 0.245 s round without faults, 0.135 s is the members' round trip,
computation and transfer, 0.075 s is replication, and 0.033 s is the leader's computation. The leader's
machine was 41% busy, and none of its processes used more than a third of a core. It received 19 MB and sent
28 MB per round.

## The repeat at commit 103fb7a

The campaign on separate machines ran once more, after the changes to screening and to the client's close.
A model that had not written the code ran it, once, and it had **no violation**.

| Part | Layout |
|---|---|
| Data | `fedauc synth DATA --members 1000`: 40 million rows |
| Machines | Five replicas with `worker_count = 2`, and four member machines. Each has 2 AMD EPYC cores, so the times are not comparable with those above. |
| Network | Three sites with 2, 2 and 1 replicas. Round trips are 30 ms within a site, 55 ms from the second site to each other one, and 80 ms between those two. Traffic passes through software tunnels. |
| Members | 50 hostile (`ipm`, `score_shift`), and 100 late by 1 to 5 s. In each job the scenario also has one `kill`, `retry`, `equivocate` and `partition` of 50 members. |
| Faults | `distributed_job.py faults --fault-count 26 --period-seconds 12`, then 5 partitions and 7 power losses with the disks capped at 400 operations per second |

| Check | Result |
|---|---|
| `check --recompute-payloads` | No violation in 400 versions of two jobs, recomputed from 365,799 applied updates |
| Receipts | 366,279 `accepted` (repeats included), 95 `expired`, 24 `conflict`, 2 `superseded` |
| Member quorum | The smallest version had 669 updates; 667 are required |
| Recorded AUC | Matched a second scoring in all 34 versions tested |
| `fedauc verify` | Five logs without a problem, each with 1,414 entries and the same final digest |
| Final AUC | 0.9329 and 0.9335, after 232 and 303 s; the pooled reference is 0.9339 |
| Screening | Each job excluded all 50 hostile members within its last ten versions, and never an honest one |

The median commit gap was 0.65 to 0.67 s. None of the 38 faults of replicas and workers was skipped.

| Fault | Count | Longest commit gap, s |
|---|---|---|
| Leader killed, paused, wiped or rolled back for 3 s | 8 | 1.6 to 2.7, *, * |
| Follower killed, paused, wiped or rolled back for 3 s | 8 | 0.7 to 1.9, *; two fell within the 14.6 and 16.0 s below |
| Worker killed or paused | 4 | 1.9 to 4.5 |
| A majority paused for 3 s | 2 | 4.0, 4.2 |
| A majority killed for 3 s | 2 | 10.8, 16.0 |
| All replicas killed for 3 s | 2 | 14.6, * |
| Two replicas cut off for 7 s, once in one direction only | 3 | 0.7, 0.7, 11.0 |
| The leader's site cut off for 7 s | 1 | 3.6 |
| Every replica cut off from the others for 7 s | 1 | 10.1 |
| Power loss on one replica for 10 to 12 s, three times the leader | 5 | 1.5 to 4.1 |
| Power loss on all replicas for 14 and 12 s | 2 | 24.6, 18.7 |

The four `*` share one gap of 44.8 s, which spans the second job's submission and first round.

- The 11.0 s gap is the recovery rule at work. A rolled-back replica was still catching up, so the leader's
  side of the partition had only two recovered replicas, and the leader stepped down.
- In the 14.6 and 16.0 s gaps, a leader served after 8 and 9 s, and the next version took 6 to 7 s more.
  The members' reconnection on 2 cores is the likely cause; that was not verified.
- Mistake: the power losses were planned to last 4 s, but the command that restarts a replica took another
  5 to 9 s on the capped disks. They are longer than those of the earlier campaigns.
- Not covered: clock jumps, full disks, other attacks, and an all-honest run on the same machines. No
  partition of two replicas alone had the leader on the smaller side.

## After the rewrite of storage, transport, masking and the optimizer

A model that had written none of the code listed the promises, read the round and the member against them,
and ran both campaigns. It fixed no product code.

### Found by reading

| Bug | Effect | Fix |
|---|---|---|
| A member's noise depended only on its seed and the round, although privacy.md promised otherwise | If one replica opened a round twice, and one member was absent the second time, the difference of the sums had a cosine of 0.993 with that member's single fraud row | New noise for each computation: 0.06. With `regularization = 0` one run still gave 0.56. With the sum noise, 11 runs of each setting have medians of 0.05 and 0.04, and a maximum of 0.43 in this small model |
| The promotion decision read the applied state | An acknowledged `promote` that was still uncommitted when the job's last version was created was overwritten by that version | The decision includes it |
| A member's first pins were written without fsync | After a power loss, a missing or empty `consent.toml` would allow any label and column | They are synced |

The campaigns could find none of these: they judge what was sent and stored, not what a replica can infer, and
they neither promote by hand nor cut a member's power.

### What the tools lacked

| Gap | Change |
|---|---|
| No rule judged privacy on real processes | `role-separation`: no payload goes to two replicas, and no helper or screener receives one |
| No script searched the disks | `disk_audit.py` searches every offset for every mask key, and for 32 bytes of every gradient, masked and unmasked. A hash filter makes 670,000 patterns as cheap as one |
| The helper and the screener failed only by chance, and no sector was damaged | Both are targets, and so is the helper's worker. `sector_damage.py` damages every replica at once, and spares two copies of each entry, because a wipe may follow before the scrub |
| The second scoring used the whole held-out table | It uses the report rows |

A masked round logs about 60 MB of payloads at 1,000 members, so copying 15 GB to one machine and checking
it took 3.5 minutes, half as long as the run.

### The upgrade from 0.1.0

Three replicas and six members had a finished job, a running job with a pending update file, and a revoked
member. After the changelog's steps, all 218 versions had their digests and metrics, `predict` wrote the same
bytes, the revocation held, the update file was gone, and cold and warm jobs finished. The Python, scenario,
`Attack` and PyTorch examples of 0.1.0 ran unchanged. A comparison of both releases' options, job keys, JSON
keys, gauges and API names found four removed `[screening]` keys that the changelog lacked. It also had no
step that stopped the members.

### The first run

Five replica machines of 8 cores ran both a five- and a three-replica deployment, each with 1,000 members on ten
2-core machines, in the three sites above. There was **no violation**.

| Run | Faults | Versions | Recomputed updates |
|---|---|---|---|
| Separate machines, five replicas | 29 | 234 | 204,402 |
| Separate machines, three replicas | 28 | 222, of which 64 had two live replicas | 190,581 |
| One machine, five replicas (seed 61) and three (62) | 26 each | 116 each | All |

- Faults came every 9 s, and a waiting round needs 5 s of one epoch, so gaps merged: up to 20 s. A failure of
  the helper discards the slow members' work too.
- A wiped replica was chosen for a role while it caught up, did not answer in time, and cost a second epoch.
- One damaged replica reported lost data. That happens when the newest header and its index slot are both
  overwritten, which was reproduced on a copy of another log.
- The leader's kill was skipped, because it followed the damage to all replicas and found no leader. It now
  comes before that fault.

### The repeat at commit 7e52858

The same runs, once each after the last change to the source, had **no violation**: 110 faults and 767 recomputed
versions. `member_guards`, `full_disk` and `storage_faults` passed too. [The earlier results](earlier-results.md) have the figures.

- Each deployment skipped one fault of a follower, which came 9 s after sector damage and found no target.
- Cutting off a site with its members for 6 s cost 15 s, against 6 and 12 s in the first run. The cause was not
  investigated.
- The upgrade was not repeated on this commit. A 0.1.0 backup had also been restored with `recover` on the new
  release, and two empty replicas had copied it.
- Not covered: clock jumps, power loss on a member's machine, other attacks than `ipm` and `score_shift`, and deleted
  files, swap and other encodings in the disk audit.

## After flow control, worker hosts, helper uploads and promotion order

A model that had written none of the code listed the promises, read the new paths against them, and ran the
campaigns. It fixed no product code.

| Promise | Checked by |
|---|---|
| Durable, gapless versions; at most once; receipts; pool tags; both quorums; monotonic reads | The history checker, which recomputes each version from the payloads |
| The recorded AUC | A second scoring of the version after each fault |
| No replica gets masked values and their key | `role-separation`. It could not see uploads to the helper, half of all updates, until `HelperUploadSent` was added |
| No replica stores an update or a key; the logs are equal | `disk_audit.py` |
| A confirmed promotion takes effect once and in order, and no job overrides it | `distributed_promotions.py`, which is new |
| A model file is whole, never goes back, and converges | Its watcher, which reads the files and uses no log index from a replica |
| A worker host writes no file | Its directory after the run |
| A member's cache and history survive a power loss | Each member's row counts and data digest, before and after one |

### Found

| Problem | Found by | Outcome |
|---|---|---|
| A member named model A in its subscription, and then received B late from the previous leader. The new leader's rollback to A omitted the data, so the file stayed at B | Reading. The 1,000 schedules run before the fix missed it | The member keeps its recent models |
| Commits resumed after 10.1 and 11.0 s, against a bound of 10 s, when a leader lost its majority through one-way faults. Each election step used the timeout that load had lengthened | Seeds 801627 and 803327, of 4,000 | Campaigns use the base timeout. The first seed takes 7.3 s. The second now draws other faults, so the evidence is 0 of 8,000 |
| 50 of 1,000 members that announce 4 MiB, send 5 kB/s with old timestamps and reconnect each second lengthen a collection from 0.43 s to 3.1-4.2 s | A virtual 1 Gbit/s link. Three patterns were tried, so this is no bound | Not fixed; docs/design/flow-control.md states it |
| `fault_campaign.py` scheduled faults of worker hosts, but started none | Reading | It has `--worker-hosts` |

Of the tests that this release replaced, eight changes were less strict. Running the old forms on the new code
showed that two needed no loosening, and that one hid a regression: dropping an optional column prevented every
automatic promotion.

### The run at commit c417d47

It ran once. The history, disk and promotion checks found **no violation**; [The earlier results](earlier-results.md) have the figures.

A sixth job then lost power on every member machine. Model files and row counts were intact, but all 2,000 data
digests changed. `data-history.json` was replaced without fsync, so it came back truncated, without the checks'
baselines and the digest's key.

- Each deployment skipped 2 of its 39 faults, which came 8 s after sector damage and found no target.
- Limiting every host to 50 Mbit/s with 1% loss for 14 s cost gaps of 8.8 and 18.1 s.
- Mistake: a rehearsal also promoted between jobs. The leader then refused the submission in progress, as it
  should, and 12 of its 27 faults fell between jobs.
- Not covered: clock jumps and full disks on real machines, the replicas' memory, a working set on separate
  machines, and other attacks than `ipm` and `score_shift`. `full_disk` and `member_guards` were not repeated.

`save_history` now syncs the file and its directory. A unit test covers that; the power loss was not repeated.

## The check before release 0.3.0

A model that had written no product code repeated the check. Three promises had no check on real machines:

| Gap | Added |
|---|---|
| The recorder buffers, so a member's power loss also erased its history | `distributed_members.py` writes each event before the message is sent |
| Nothing compared consent and data history across a power loss | Its `audit`. An unsynced control file was lost in 20 of 20 cases |
| Nothing observed a host without its replica, or a replica without hosts | `distributed_hosts.py` probes each host's port five times a second |

Trying the manual's caveats as a user found three defects, which were fixed and tried again:

| Defect | Evidence |
|---|---|
| Generous ceilings, as in the manual's own example, removed clipping and noise from each job's first round | The logged broadcasts of 3 of 3 jobs |
| Tolerated AUC losses added up over jobs on one held-out table | 0.9166, 0.9165, 0.9163 and 0.9150, all promoted |
| A code written `5.012` in a file with decimal commas was an unknown value | 99.9% of the scores were wrong, with a warning |

| Commit | Replicas | Faults | Recomputed versions | Result |
|---|---|---|---|---|
| b3cd7a1 | 3 | 45 | 354 | No violation |
| 6c3ccd6 | 3; 5 | 47; 47 | 386; 362 | No violation |
| a9c6cb2, 70c8ca3 | 3; 5 | | | Each stopped unchecked after five minutes, for a newer fix |
| fe6aa17 | 3; 5 | 46; 47 | 341; 376 | No violation of the history, promotions, disks or members' files. **One host probe failed** |

**The failed probe.** A host's port was open 5.504 s after its replica was paused, against a limit of 5.5 s. That limit
was the documented 4.5 s plus 1 s. But silence is counted in whole ticks of 1.5 s, so the timeout is 4.5 to 6 s; the
host logged it after 5.6 s. No member received a model or a receipt from that replica during the pause. The manual now
gives the range. The run was not repeated, and its limit was not changed.

- In the other deployment, members processed replies for 0.43 s after their leader's pause, and then none.
- Each machine selects a fault's targets itself. For one fault, one machine found none while others did.
- Each job starts in a new process, so 17 of the 93 faults fell between jobs.
- Copying 26 GB of payloads and recomputing them takes 8 of a campaign's 23 minutes.
- Not covered: a working set and full disks on separate machines, and other attacks than `ipm` and `score_shift`.

## The check before release 0.4.0, on one machine

An independent model tester ran the unchanged `distributed_*` programs and `disk_audit` at commit 5e96d71, once with
three replicas and once with five. There was **no violation**.

| Part | Method |
|---|---|
| Machine | All processes on 8 cores of a busy machine, over loopback, so the times are not comparable with those above. Each replica has two worker hosts, and `worker_count = 1` |
| Data | `fedauc synth DATA --members 1000 --rows 3000000 --fraud-rate 0.01`, reduced to 8 feature columns |
| Jobs | Five, cold and warm in turn, with `negative_batch_rows = 16000`, `unit_count = 16` and `head_size = 8`, so that the payloads fit in 5 GB. The fifth is cancelled after the last fault |
| Members | 50 hostile (`ipm`, `score_shift`) and 50 slow. The scenario has a `kill`, `retry`, `equivocate` and `partition` of 50. Near the end, all member processes get SIGKILL and restart |
| Faults | All 29 kinds of `FAULT_CYCLE`, 12 s apart and 3 s long, with wiped and rolled-back disks and damaged sectors. Then `pause:leader` and `kill:leader-hosts` for 20 s |

| Check, each without a violation | Three replicas | Five replicas |
|---|---|---|
| Faults of replicas, workers and hosts | 31 | 31 |
| `distributed_check`: recomputed versions; updates; versions scored again | 254; 248,062; 30 | 244; 237,643; 31 |
| `distributed_promotions`: manual promotions; operator reads; file reads | 17; 4,003; 19,971 | 12; 3,755; 15,000 |
| `distributed_hosts`: probes without the replica; rounds without hosts | 145; 8 | 145; 13 |
| `distributed_members`: members audited before and after SIGKILL | 1,000 | 1,000 |
| `disk_audit`: equal log entries; mask keys searched for | 351; 49,037 | 340; 51,927 |

- The jobs ended at AUC 0.7048 to 0.7074; this narrow table has no pooled reference. The median commit gap was 1.3 s.
- The longest gaps of a fault, 16.3 and 29.7 s, followed `damage:all`, and each includes a later fault. In the second, a
  leader served after 12 s, and handed over at 19 s because too few members had reached it. The helper was paused at 24 s.
- With five replicas, the `kill:follower` after `damage:all` found no leader. It was injected after the cycle.
- A rehearsal at 41fbf5d failed the coverage rule of `distributed_hosts`: its 12 s outage of the hosts fell between two
  jobs, so no round completed in it. The outage is therefore 20 s. Two more rehearsals were stopped unchecked.
- Not covered: power loss (SIGKILL keeps unsynced writes), partitions of replicas, network delay, clock jumps, full disks
  and the default model's size.

## After proposals, erasure, evaluations, staging and S3 sources

An independent model tester ran real replicas and ten recorded members on one busy machine, behind proxies on loopback. Each campaign repeats a day:
a cold or warm job, staged or not, then new files and two concurrent evaluations. Erasures come at random times. The faults are kills, pauses, partitions, delays, wiped and rolled-back
logs, and wiped members. Random faults rarely hit an uncommitted proposal, so a member also kills or pauses the leader when one arrives.

| Commit | Setting | Faults | Versions | Applied updates; on proposals | Abandoned proposals; their updates | Evaluations | Violations |
|---|---|---|---|---|---|---|---|
| 15713059 | Counted values, full quorum | 58 | 252 | 2,640; 1,904 | 4; 28 | 12 | **1** |
| aff4bf1a | Worker hosts | 111 | 141 | 1,564; 822 | 23; 208 | 18 | **2** |
| 8020c5ae | Five replicas | 80 | 138 | 1,470; 877 | 21; 144 | 16 | 0 |
| 69124bee | Counted values, worker hosts | 78 | 287 | 2,875; 2,105 | 10; 89 | 16 | 0 |
| b8995c15 | Full quorum, worker hosts | 67 | 136 | 1,540; 867 | 12; 110 | 18 | 0 |
| 38d5e7f1 | Three replicas | 76 | 111 | 1,205; 667 | 15; 96 | 12 | 0 |

The three violations are the first bug below. The checker compares the clients' records with the logs:

- The digest chain, at most once, the member quorum, receipts, monotonic and linearizable reads, and model files.
- Every applied update and every adopted model has the committed broadcast and increments. After a replaced increment, a member's cached scores equal new ones (412 comparisons).
- Each sum equals the members' weighted updates, along one random direction.
- An evaluation's AUC is within 0.0002 of scikit-learn's (at most 0.00005 here), on rows that did not train the version.
- After the last erasure, no file has a chunk's record, and `verify` passes.

It detected 11 kinds of falsified history in each of three trials. The twelfth, one sum scaled by 1.1, was detected in one of them: the rounding noise often exceeds that.
Scaling every sum of one run was detected in 93 of 136 versions, and 49% to 74% of the single terms were large enough to detect a duplicate.

| Bug | Found by | Outcome |
|---|---|---|
| A member that lost `trained/` in a job and rejoined counted its trained rows in an evaluation of an earlier version of that job. The AUC was 0.73 instead of about 0.84 | The campaign | Fixed in e06ee288 |
| With nearly constant columns, an evaluation's AUC was off by 0.004, and with 96 rows by 0.0002 | Unusual tables | The result has `max_auc_error` |
| With one nearly full disk, the restart of another follower failed the running job and the queue | The manual's table | Fixed in e99ab567, and tried again |
| A second `simulate` into one directory failed on the replica's `ballast` | An earlier release's case | Fixed |
| A member that misses the three counting rounds loses its merchants. With four equal members, the AUC fell from 0.830 to 0.811, and on that member's rows from 0.827 to 0.754 | A pause, and a delay of 0.9 s | Open. Lookup weights gave 0.808 and 0.779 with that delay, and `straggler_timeout_seconds = 3` gave 0.820 and 0.789 |
| A short warm start from counted values has neither rules nor lookup weights: 0.73 against 0.81 for a short cold start. `job check` shows lookup weights that a job omits | Use | Open. That model was not promoted |

Scripted runs found nothing else. They covered nine changes between `job stage` and `job submit`, a kill of all replicas during an erasure, damaged tombstones, a restore from a copy,
offline exports, 40 jobs in a random queue order, two models under failovers, and S3 and Delta sources with deletes and an outage.

Of an earlier release's 122 cases, 98 ran: 72 passed, 8 showed their symptom, and 18 gave no verdict. Of those 26, 24 had the same result at 84a5af00, one expects a refusal
that the queue has replaced, and one found the `ballast` bug. The 24 were not adapted to the current commands, so they check nothing.

- Mistake: a rehearsal also deleted `voter.json` in a wipe, which needs `fedauc reconfigure`, and so stalled. It is not counted.
- Not covered: hostile members, power loss, clock jumps, a file system that really fills, the score pool's contents, and more than ten members.
