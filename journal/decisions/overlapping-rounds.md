# The next round during the evaluation and the commit

## Problem

On three simulated sites, a boosting round of card_window took 0.58 to 0.70 s, of which 0.10 s evaluated and replicated a version while the members
were idle. A network round lost 0.3 s there. [critical-path.md](critical-path.md) had rejected the overlap, because after a failover a member would return
to an older model than one that it had seen.

That objection needs the iterate to be a version. A `Proposal` is none: it has no digest, never becomes the session's model, and reaches no file, metric or operator.

## The invariant

An epoch proposes each version number once, and ends unless that iterate commits. An update is masked for its epoch's key. So an update on a proposal can
count only if exactly that iterate commits, and no new rule at the leader is needed. Three places keep it true:

- The member masks an update only if its model still equals the current epoch's.
- A worker holds the update, and offers it only once its base version is published.
- A `Confirmation` names the key and the number, and the worker sends it only if the committed content equals the proposal.

## Options

| Option | Outcome |
|---|---|
| The round opens at the commit; only the members and the preparation start early | Chosen. `SumRound`, the quorum and the timers did not change. The commit takes 0.12 s of a collection's 0.36 s |
| The round also closes and opens its sum before the commit | Not built. It gains only if the commit outlasts the collection, and a leader without a majority would open a second sum |
| Start the round's timers at the proposal | Not built. After a slow commit, a member that got no proposal would have no time left in a waiting round |
| The prototype: a saved copy of the session's update, restored at the commit, and an empty broadcast as the confirmation | Replaced. The second update had no receipt after a reconnection, and an empty broadcast does not say which proposal it confirms. Both ends now hold a dictionary of at most two updates |
| Send the proposal first, and then evaluate the snapshot's weights | Tried. It removes a second evaluation when validation selects other weights. But with one worker the evaluation is the longest path, and this delayed it by the snapshot's 0.17 s |
| Evaluate on the workers' event loops, as before | Replaced by one thread per model. The loop must now send proposals and read uploads meanwhile, and one model's evaluation delayed all others. A worker withholds its heartbeats during a long task, so an endless loop is detected as before |

## What else had to change

- **Receipts.** With two updates in flight, the older could be answered `superseded` although it had counted. The state now keeps each member's last two.
- **The members' boosting cache** assumed that increments are final. A replaced increment has the same count, so a member would have kept wrong scores for the rest
  of the stage, and no checker would have seen it. The cache keeps the scores from before its newest increment. Rebuilding it would take the largest member 2.7 s (calculated).
- **A restarted member** uses the leader's route for two updates, because its earlier process may have uploaded one on a proposal.
- **The checker** records which content each update was computed from (`update-base`).

## Failures

- Schedule 137 of the first 240 stalled. A member had an update on a proposal that waited for a key. Then its helper's connection closed, the repetition of the previous upload
  overwrote that update, and the previous receipt cleared it. I did not run the prototype, so whether its stall had this cause is unknown.
- My first rule for `superseded` counted the newer updates in the whole log, and so could not fail. Its mutation showed that.
- Random faults rarely lose a proposal while a member computes: two mutations were detected in 0 and 1 of 60 schedules. The simulator now also pauses a leader right after a proposal.

| Mutation | Schedules that fail |
|---|---|
| `stored-proposal`, `published-proposal` | 2 of 2 each, by the member's own digest check |
| `proposal-of-old-epoch` | 9 of 48; one by `update-base`, the others stall |
| `unchecked-proposal` | 3 of 144, by `update-base` |
| `one-accepted-update` | 2 of 48 |

## Roofline of a boosting round

card_window with `benchmarks/three_sites.toml`, on one idle machine with 32 AMD EPYC cores for all roles. The job had 10 network and 52 boosting rounds, and two kills:

    python -m benchmarks.faults.failover_cost DATA --job JOB --faults 26:kill:leader 52:kill:helper

Both columns are single runs of one commit. "Before" has the line that sends `Propose` removed, and scores on the workers' event loops.
The bounds are calculated as in [window-timing.md](window-timing.md). Measured values are medians, in milliseconds.

| Part | Bound before | Measured before | Bound after | Measured after |
|---|---|---|---|---|
| From the model or proposal to the round's close: three trips of 110 ms, and 155 ms of uploads | 265 | 388 | 265 | 357 |
| Screening and opening: three trips | 90 | 114 | 90 | 113 |
| Step and snapshot | CPU | 64 | CPU | 64 |
| Evaluation, after the snapshot | CPU | 27 | Overlapped | (27) |
| Commit: two trips | 60 | 70 | Overlapped | (91) |
| **Commit gap** | 415 | **664** | 355 | **551** |
| The network stage's gap | | 1,499 | | 1,281 |

**The goal of 400 ms is missed.** It leaves 45 ms above the bound for all computation, and the leader's step and snapshot alone take 64.
The collection is 92 ms above its bound. Nine tenths of the updates leave within 160 ms of the proposal, but the last after 270 ms, because 300 members share the cores.
The commit is 21 ms slower than before, probably because it now shares the leader's link and the cores with the round.

| Remaining wait | Gain | Why it stays |
|---|---|---|
| The helper's products return to the leader before the screening | 30 ms | The screener would close rounds, and could then remove the noise from single members' products |
| The screener's levels pass to the helper, and its sum to the leader | 30 ms | The helper may open a sum only under the screener's levels |
| The snapshot's validation and encoding precede the proposal | At most 27 ms | The broadcast needs most of the snapshot. Not built |
| Workers' messages are batched for 8 ms at the helper and at the leader | About 8 ms | The main processes' work would grow with the member count |

## Followers do not share the evaluation

The evaluation ends 27 ms after the snapshot in the boosting stage, and 32 ms after it in the network stage. With the commit, it ends 237 and 630 ms before the round closes.
So a faster one would gain nothing. A follower's share would also add a round trip of 60 ms, the scores' bytes on the leader's link, and a fourth role that can fail.

It would help only a replica with one worker, which `simulate` selects for up to 64 members. There, on a loaded machine, a network round of 969 ms waited about 500 ms for the
evaluation and the commit, before the evaluation overlapped the snapshot. More workers divide that time without a new role.

## The loss of the leader or the helper

Each cell is one kill on the simulated sites, with the seconds that it added to three rounds.

| Job | Code | Leader | Helper |
|---|---|---|---|
| card_window, boosting | Without proposals | 1.94 | 1.17 |
| | With them | 2.00 | 1.35 |
| | 69124bee, whose followers have loaded Numba | 2.03 | 1.25 |
| mixed-1000, network; rounds of 1.25 s | 69124bee | 2.37 | 2.71 |
| The same; rounds of 1.47 s | 38d5e7f1, with the change below | 4.29 | 1.57 |

All rows have two changes that I did not measure alone. A member uses the helper's route again under a new key, where it had sent everything to the leader.
A new epoch's workers apply the committed rules to their held-out rows during its first round.

**Wrong guess.** I blamed the new leader's 1.36 s of preparation, which included Numba's import. Without the import, the preparation took 0.85 s and the collection 0.51 s longer.
In the first four kills of the leader, that round closed 1.93 to 1.97 s after the new leader had started it. A new leader counted its dead predecessor as responsive for the failure
detector's timeout plus 0.4 s, which is 2 s while a link is overloaded, and so would wait for it as the screener. It now counts a follower only from its first response in the term.
No election timeout changed.

**That change has no measured gain.** I inferred the cause from the timings, and did not run card_window again. On mixed-1000, the gap across the kill was 3.41 s, against 3.30 s.
The next round then collected for 3.08 s. The killed replica restarted at that time, with 1,000 handshakes on the same machine, but I did not confirm that cause.

**Not explained.** After the helper's kill, mixed-1000 collected for 1.76 s, against 0.70 s in other rounds. Those rounds are also slow: the last member got its model 0.44 s
after the first, and sent its update at once. So delivery, not the commit, is that job's critical path, and I have no run of it without proposals.

## Concurrent jobs

`python -m benchmarks.speed.concurrent_jobs` gives each model its own consortium on one cluster. With 9 members per model and two rounds, on a loaded machine, a submission
took 3.9 s alone, and three at once took 8.7, 9.0 and 14.5 s. A job's start makes the other submissions stale, and the leader discarded their initial snapshots before
it noticed that. It now keeps them, and the slowest took 11.4 s, against 4.5 s alone. The three jobs' initial steps still share one process.

At 38d5e7f1 on an idle machine, with 300 members per model and 15 rounds, one job took 11.03 and 11.65 s, and three took 27.96 s (33.18 s in the warm-up). The run's time limit
ended a second measurement of three. **The ratio is 2.5, against a goal of 1.5.** The run used 7 of 32 cores on average. I suspect the leader's main process, whose threads
run all models' initial steps, preparations, steps and snapshots under one GIL. A process per model would test that, and was not built.

## Verification

| Workload | Schedules | Violations |
|---|---|---|
| `system` | 900 | 0 |
| `boosting` | 420 | 1, below |
| `training`, `generation-jobs` | 300 each | 0 |
| `models` | 320 | 0 |
| `generation-models` | 200 | 0 |

The first 600 `system` schedules had 49,876 updates on proposals, and 199 whose proposal had been replaced when their computation ended.

The violation does not involve a proposal. With the simulator's `min_sum_rows = 1`, the plan omitted two distrusted terms of 7 and 31 rows, which left a class with one group of 6.
The simulator's privacy check counts the omitted rows, and so expected 32. I changed neither.

Five rounds of 200 members on links of 5 Mbit/s committed in one term. I did not repeat the whole `slow_links` benchmark.
