# Release 0.5.0 on three sites of separate machines

## Questions

Every timing of this release came from one machine, where the members, the replicas and the simulated links share 32 cores.
Such a run cannot answer these:

1. When does each job reach its target if a replica has only 8 cores and a real queue before its link of 1 Gbit/s, and every member has its own process?
2. Do 10,000 members cause an election without worker hosts? One machine cannot compute their updates fast enough to load the replicas.
3. Does the history stay correct through power loss, which drops unsynced writes as SIGKILL does not, through partitions, and through the replacement of a destroyed machine?

The smallest layout that answers them has three replicas, an operator's machine, and enough member machines that their CPU time is a small part of a round.
A boosting round of card_window takes 5 CPU seconds over all members, which is 50 ms on twelve machines of 8 cores.

A second run repeats the timings on the release's code, with more seeds. It runs three such deployments at once, which takes the same machine time as one after another.

## Layout

| Part | Machines |
|---|---|
| Replicas | Three, each with 8 vCPUs and 1 Gbit/s. Round trips are 55, 55 and 80 ms between the sites, and 30 ms within one. No worker hosts |
| Operator | 8 vCPUs, in the first site |
| Members | Twelve machines of 8 vCPUs, four per site. The second run's hostile and 10,000-member jobs had nine |

These are AMD EPYC virtual machines on shared hosts, joined by software tunnels with an MTU of 60,000 bytes. The delays and rate limits are emulated.
A Python loop took 33 to 90 ms on different machines. A replica lost up to 15% of a timed job's CPU time to other tenants, up to 21% in the jobs with kills, and over half for some seconds.

Every job has default settings, and is the first of new processes on an empty log. Times are those at which the operator sees a commit.

    J="python -m benchmarks.faults.distributed_job"
    $J provision DEPLOYMENT HOST0 HOST1 HOST2 --data DATA
    $J replica DEPLOYMENT/replicas/ID --output DIR             # on each replica's machine
    $J member-processes DEPLOYMENT INDEX COUNT --data DATA     # on each member machine
    $J job DEPLOYMENT --data DATA --output DIR --seed SEED --member-count N --settle-seconds 12 --save-models
    python -m benchmarks.speed.distributed_target DIR DATA --lightgbm .9472 .423

The mixed tables use `job --target-auc 0.9319` on the held-out table. They and the hostile jobs use `members`, whose members share processes.

## Results at d9b71c1a

Cells list the runs, from seed 5201. Bold marks a missed goal. No job without a fault had an election.

| Job; LightGBM's figures | Goal, s | To target, s | Whole job, s | Test AUC | Recall |
|---|---|---|---|---|---|
| card_window; .9472, .423 | 120 | 81.7, 74.0, 90.5, 80.1, 91.2 | 148, 146, 168, 149, 163 | .9480-.9487 | .432-.436 |
| With 10% slow and 5% hostile members, and a leader kill | 180 | 85.7, 84.5, 92.3 | 228, 219, 225 | .9472-.9476 | .423-.431 |
| instant_scams; .9376, .232 | 120 | 67.0, 69.5, 80.4 | 151, 157, 168 | .9385-.9389 | .292-.297 |
| bank_pilot; .9337, .225 | 30 | 29.2, 26.0, 25.6 | 40, 37, 30 | .9342-.9349 | .229-.239 |
| mixed-1000 | 7 | **11.3, 13.1, 10.5** | 35, 36, 30 | | |
| The same, after 7.0 to 7.4 s of staging, of which 5 s are a wait | 5 | **10.5, 10.8, 9.5** | 33, 33, 33 | | |
| mixed-10000 | 25 | **37.8, 32.0, 40.1** | 176, 197, 173 | | |

bank_pilot's reference is LightGBM on the held-out table. Pooled LightGBM with the reference rows has a recall of .251, and no run comes within .01 of that.
The three hostile jobs have the same slow and hostile members. Each excluded 15 members, which is the number of hostile ones.

### Where card_window's time goes

| Part | Time, s | Bound |
|---|---|---|
| To the first commit | 10.2-12.5, of which the submission takes 6.3-8.4 | The operator's CPU, then the largest member's reading |
| 22 to 33 further network rounds | 1.11-1.39 each | The links for about 0.55 s; the leader's step and snapshot for 0.25-0.37 s |
| Three counting rounds, and the round that delivers their columns | 17.5-20.7 together | The links: 780 MB of uploads three times, then 400 MB from the leader alone |
| 23 to 27 rounds with rules, until the target | **0.51-0.55** each; the goal is 0.4 | See below |
| After the target | 66-77 | It gains about .002 AUC and .02 recall |

A boosting round takes 0.31 to 0.35 s from the proposal to its last update, 0.12 s to screen and open the sum, and 0.06 to 0.08 s for the step and the snapshot.
Its bound is [0.355 s before any computation](overlapping-rounds.md), so the goal needs smaller uploads. A job adds 113 to 130 MiB to the log.

**The mixed tables' goals are below their links' bounds, or nearly so.** A member uploads 92 KB, which is 0.37 s per round for 1,000 members and 3.7 s for 10,000.
The collections take 0.53 s and 3.9 s from the proposal, and the rounds 0.8 to 0.9 s and 4.4 s. mixed-1000 needs 8 to 11 versions, of which the first takes 3.3 to 4.0 s, and mixed-10000 needs 6 to 8.
Release 0.3.0 took 10.8 s for mixed-1000, with masks of 20 bits that [hid less](uniform-masks.md).

### A large member

| Share of card_window's rows | CPU seconds per job | Peak memory on 8 cores, MiB | On 2 cores, in one earlier run |
|---|---|---|---|
| 7% | 45-59 | 1,742-1,794 | 1,560 |
| 15% | 69-80 | **3,001-3,123** | 2,753 |
| 19% | 65-73 | 1,987-2,013 | 1,704 |

So the limit of 2 GiB for a tenth of the rows is not shown. The peak is in the first job's reading. I did not find why the second member needs more than the third; [member memory](member-memory.md) has the causes.
Releasing Arrow's free pages before the encoding removed that step's rise on one busy machine, but **gained nothing here**: the peaks before it were 1,754, 3,045 and 2,011 MiB.

### The loss of the leader or the helper

`distributed_faults --kind kill:leader --kind kill:helper --period-seconds 12`. A cell is the time of three rounds from the kill, less three medians of the ten rounds before. The goal is 2 s.

| Stage | Leader, s | Helper, s |
|---|---|---|
| card_window, rounds with rules | 1.9, **2.3, 2.4, 2.6, 2.6** | 1.5, 1.8, 1.8, 2.0 |
| mixed-1000, network | 1.5, 1.6 | **2.1, 2.1** |

Kills in or next to the counting rounds have no comparable baseline. The longest such commit gap was 13.5 s, where a counting round takes 5 to 7 s.

A new epoch's leader applies all rules to its reference rows before it opens a round. That took 0.8 to 1.7 s on one thread. On three it takes 0.6 to 1.7 s, but rounds
now add more rules, so **the threads' own gain is unmeasured**. Keeping those scores across epochs, and on the followers, would remove the wait. It was not built.

## Faults under load

Each job ran once, with the round timer's fix. Power loss and partitions were injected from outside the machines, and `distributed_check` found **no violation**.

| Job | Fault | Longest commit gap, s |
|---|---|---|
| 60 members of card_window's generator, 280 versions. All were recomputed from 16,234 updates | Power loss of each replica in turn, twice the leader | 4.8, 2.8, 2.5 |
| | Of two replicas; of all three. They restarted after about 5 s | 10.4; 10.6 |
| | One replica cut off from everyone; a whole site; a replica from its peers only | 1.7; 4.5; 2.9 |
| | Each replica cut off from the others for 7 s | 9.2 |
| card_window, 400 versions, without payloads. `fedauc verify` found three equal logs | The leader's machine destroyed, so that no connection closed | 6.1 |
| | `reconfigure` with its replacement, which took 8.4 s | 2.3 |
| | Power loss of all three, in the new generation | 9.0 |

A second power loss of all replicas came just after the first job's last commit, and the check read the log after it.
Not covered: power loss of members, an archive, hostile members during these faults, and five replicas.

## The first run, at e3c29eb8

| Job, from seed 5101 | To target, s | Whole job, s |
|---|---|---|
| card_window | 83.6, **148, missed** | 140, 153, 125 |
| instant_scams; bank_pilot | 68.2; 25.8 | 159; 34 |
| mixed-1000 with a process per member; staged | 17.8; 11.2 | 54; 35 |
| mixed-10000 | 37.5 | 215 |

- The second card_window job [lost its largest members](../bugs/rounds/large-members-classed-as-slow.md) for 140 rounds. That is fixed.
- The third ended at .9462 and .4124, with all members. Its network oscillated, and stopped at round 21 with a held-out AUC of .9342. The later, larger boosting steps give more slack, but I found no cause.
- **Wrong guess.** I expected a process per member to be the realistic setting for mixed-1000. But 83 processes on one machine all load Numba in the job's first seconds, which filled its cores for 11 s.
  Real members do not share a machine, so the second run used `members`. The helper's host was also overloaded in that job.
- Scoring a version of card_window on the test table takes about 25 CPU seconds, so `distributed_target` needs more time than the job.
