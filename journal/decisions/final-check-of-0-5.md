# The independent check of release 0.5.0

## Problem

The [previous check](fault-campaigns.md#after-proposals-erasure-evaluations-staging-and-s3-sources) had at most ten members and no hostile one. It changed no generation, filled no disk and
did not read the score pool. Its checker found a scaled sum in one of three trials, and it was not in the repository.

## Method

An independent model tester wrote `benchmarks/faults/independent`, which shares no code with the history checker. Real replicas run on loopback, 30 ms apart. The members are the
production class, several to a process, and record each message and each model that they adopt. They repeat 5% of their updates.

    python -m benchmarks.faults.independent.campaign RUN_DIR --seed 8 --seconds 900 --members 30 --gap-seconds 2 --attacks --small-disk MOUNT_POINT
    python -m benchmarks.faults.independent.mutations WORK_DIR

- **Load.** Two models train at once. One has fraud ceilings of 165,000, so it counts its merchants, and the other's sums need noise. Each day is a cold or warm job with 30 boosting rounds,
  new files and an evaluation. Jobs are staged, also with a table that then changes. Promotions and erasures come at random times. With `--attacks`, 5% of the first model's members lie in every second job.
- **Faults.** Kills, pauses and partitions of the leader, a follower or a majority; kills of all replicas and of workers; kills and pauses of member processes; wiped and rolled-back disks; and a tmpfs that really fills.
  Members also stop the leader during an uncommitted proposal, a counting round or an evaluation's refinement.
- **Generations.** A replica is replaced, or removed and added again. The archive is set up, and all disks are restored from it.

**The sum is checked by coordinate.** Each member records its integers at 128 or more of a round's coordinates, before it masks them. The opening adds at most half of the largest weight to a coordinate, which is a hard limit.
The previous check projected the sum on one random direction, and so added the noise of all coordinates. The checker also counts its own power in each run: it would have found a scaling by 1.01 of
every opened sum, and a duplicate of at least 99.97% of the terms.

## Campaigns

| Seed | Commit | Replicas; members; hostile | Faults; leader stops by members | Generations | Versions | Applied updates; on proposals | Abandoned proposals; their updates | Evaluations | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 1 | e3c29eb8 | 3; 20; 1 | 20; 6 | 3 | 240 | 3,574; 3,006 | 5; 35 | 6 | 0 |
| 2 | 0d054d2c | 3; 40; 2 | 66; 13 | 7 | 680 | 19,813; 16,898 | 9; 80 | 17 | 0 |
| 3 | 3e54811c | 3; 1,000; 50 | 35; 8 | 2 | 216 | 76,662; 58,769 | 3; 30 | 5 | **1** |
| 4 | 1a608ebb | 5; 24; 1 | 106; 22 | 10 | 1,120 | 19,840; 17,218 | 29; 395 | 28 | 0 |
| 5 | 1a608ebb | 3; 12; 0 | 84; 19 | 16 | 840 | 7,204; 6,090 | 18; 138 | 21 | 0 |
| 6 | d13530ce | 3; 100; 5 | 81; 16 | 16 | 840 | 56,442; 47,894 | 16; 745 | 21 | 0 |
| 7 | cf3b266b | 3; 1,000; 50 | 22; 11 | 4 | 324 | 114,827; 99,200 | 2; 25 | 9 | 0 |
| 8 | 96872e6d | 3; 30; 2 | 45; 15 | 8 | 552 | 12,137; 10,598 | 10; 169 | Unchecked | **Stalled** |
| 8 | 0e696b2f | 3; 30; 2 | 66; 23 | 12 | 800 | 17,754; 15,103 | 10; 81 | 20 | 0 |
| 9 | 0e696b2f | 5; 1,000; 0 | 16; 4 | 3 | 144 | 39,860; 35,530 | 2; 29 | 4 | 0 |
| All | | | 541; 137 | 81 | 5,756 | 368,113; 310,306 | 104; 1,727 | 131 | |

The violation of seed 3 was a failed job, and no wrong answer: [the first job of a named model could not be evaluated](../bugs/member/first-job-of-a-named-model-unrecorded.md). It is fixed.
An attacked job's test AUC was at most 0.0014 below the first honest job's. Up to seed 4, the hostile members were too small for that to mean much.

Two reports were mistakes of the campaign:

- The first run of seed 8 destroyed one of three replicas, and a member killed the leader a second later. The cluster then waits for a forced generation, as documented.
  Its figures and files could not be checked, and no other rule failed. The campaign no longer combines those two faults.
- With seed 1, one sum exceeded its limit by 6 parts in 100 million, because the limit lacked the float32 rounding of the noise.

## Promises and mutations

Each mutation changes one statement of the package, and gets one short campaign. Most ran at 0d054d2c. The last column counts the failed checks of the mutation's own rule.

| Promise | Mutation | Failed checks |
|---|---|---|
| A reported version is on a majority, and never lost or changed | The leader commits alone | 1 of 7,613, and 20 adopted models that the log lacks |
| A member never stores an uncommitted model | It adopts a proposal | 30 of 4,487 |
| An update on a proposal counts only if exactly that commits | A member keeps a proposal in the next epoch | 4 of 176 |
| A member never goes back | A restarted member gets the job's first model | 54 of 803 |
| An update counts at most once | It is listed twice | 36 of 574 |
| | The smallest member's term is added twice | 18 of its 18 sums |
| | Each sum is scaled by 1.01 | 72 of 72 |
| | One member has twice its weight | 72 of its 72 sums |
| Pool entries keep their version | They get the previous one | 34 of 36 |
| Nothing commits without a member quorum | Four members suffice | 9 of 90* |
| An accepted update is in a version | A late update is answered `accepted` | 1 of 1,171 |
| A member gets nothing of another model | Every connection is admitted | 8 of 918* |
| A staged job never starts outdated | The digest is not compared | 6 of 205 |
| A request ID has one job | A repeated ID is not found | 2 of 11 |
| A job never overrides an operator | It does | 61 of 439 |
| The model file follows the promotions | It is written once | 30 of 3,206 |
| A version records its held-out AUC | Only one worker's rows count | 5 of 41 |
| An evaluation has exactly the untrained rows | It counts the trained ones | 1 of 1 |
| An erased table leaves every file | Only the tombstone is written | 1 of 1 |
| Hostile members stay within the margin | Screening lowers nobody | 2 of 2* |

\* Missed at first, each because the run did not trigger the bug. Two runs of a quorum mutation changed nothing, because a second condition still held the round. The outsider is admitted only when it
reconnects. And members with a few rows cannot exceed the margin even without screening, so the campaign now selects larger ones.

The rules on gaps in the version numbers and on increments have no mutation. The rule on commits during a majority's outage did not fire for the first mutation, which the other rules found.

## Deterministic schedules

| Workload | Commit | Seeds | Reports |
|---|---|---|---|
| `boosting` | 6f4128c0, e3c29eb8, 0d054d2c | 0-499, 0-399, 10,000-11,499 | 0 |
| `training`, `models` | fa1b7a7e | 200 and 300, from 20,000 | 0 |
| `evaluations` | fa1b7a7e | 20,000-20,299 | **2** |

The simulator reports every failed job, and these two fail as documented. In seed 20002, a clock jumps by 2,960 s, which exceeds an evaluation's deadline of 900 s; without the jump, it passes.
In seed 20058, a member's second payload has invalid counts. Its group holds all legitimate rows of the six members, so none remains. The simulator's check is unchanged, and still reports both.

**One earlier failure of the privacy check could not be reproduced.** It was noted as `boosting`, seed 4, at a commit that a rebase has removed. Seed 4 passes on each of the 50 commits from 7826d8fc on that
change the source or the simulator, and the test of seeds 4 to 7 on all 47 commits since 84a5af00 that change training or the rounds. The only recorded failure of that check is in [overlapping-rounds.md](overlapping-rounds.md#verification),
and there the check was wrong: it counted the rows of small terms that a plan may leave out while `min_sum_rows` remain. `tests/deterministic/test_privacy_checker.py` reproduces that case, and the check now accepts it.
That both are the same failure is likely, but not shown.

## The regression cases of earlier releases

All 122 cases ran at e3c29eb8, and 93 passed unchanged. Two, log-6 and S11, show documented behavior. The other 27 pass in adapted copies:

| Cases | Adaptation |
|---|---|
| operator-1, 3, 4, 5 and 6, log-2, member-9 | Today's steps, with `reconfigure`. In operator-5, a replaced machine that leads is stopped first |
| operator-12, history-10, log-9 | `allowlist-1.json` has replaced `revocations.json` |
| member-1, 2, 3 (`negated`) and 7 | The job declares `features.ranges` |
| member-3 (`small-file`) and 10 | [Changed results](stateless-member-checks.md#regression-cases-of-the-previous-release): a finding, and offset labels train |
| daily-5 and 8, operator-7, history-11 | The job [starts cold](declared-row-identity.md), so no trained row is measured |
| scoring-2 and 10; scoring-3 | `--all-rows`; `csv.header_row` |
| review-1 and 3 | `boosting_rounds = 0`, because the scripts decode only the network's broadcasts |
| history-3 | The queue has replaced the refusal. A delayed copy of the request starts no second job |
| log-7 | The single replica keeps the damaged entry, and need not lead |

At 96872e6d, all 122 ran again with those adaptations: 120 passed, and log-6 and S11 were as before.
The three input scripts of 0.4.0's faults, on sentinel rows, overfitting and an optional column, pass at 3e54811c.

## Not covered

Power loss and clock jumps on real processes, worker hosts, partitions between members and replicas, revocations under load, S3, and a restore without an archive. The checker does not recompute
the optimizer's step, screening's decisions, the required noise or a member's gradient, and does not check who can read an update. The machine was busy, so no time was measured.
