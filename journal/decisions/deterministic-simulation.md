# Deterministic simulation

**Problem.** Fault tests with real processes reach a few hundred faults. The recovery rule can fail
in interleavings that are far rarer.

## Choices

- **The real storage code runs on a simulated file system,** not a simulated log. The one bug found
  in the log was in that layer (journal/decisions/log-storage.md).
- **A tracing engine for ten seeds in 11.** Its aggregate is the list of payloads. The real engine runs
  the rest, where the history checker recomputes every aggregate and pool. 1,000 schedules take about
  22 s on 8 cores with this mix, and 35-43 s with the real engine alone.
- **Each schedule enables a random subset of the faults,** with its own rates and delays.
- **Mutations are patches in `mutations.py`,** so production code has no switch that breaks it.

## Runs

| Run | Schedules | Violations |
|---|---|---|
| First | 48,000 system, 72,000 log | 10 hidden repairs (4 and 6). 1 pool whose scores had been clipped, against the documented format; the trainer had changed by the time we looked |
| Second | 102,000 system, 120,000 log | 0 |
| Third, at bc1c77b with uncommitted edits to data/ and training/contract/settings.py | 100,000 system, 100,000 log | 0 |
| Fourth, at 8cf18e8 with uncommitted edits, among them rounds/leader/job_leader.py | 100,000 system, 100,000 log | 0 |

## Zero violations meant little until the mutations were measured

The log passed its first 400 schedules, but so did the log without crash vectors, in 36,000.

| Change to the fault generator | Forgotten votes in 2,000 five-replica schedules | Of these, the candidate won |
|---|---|---|
| Wipe a voter just after its vote; pause the leader and one follower | 5 | 0 |
| Restart the voter at once, hold the candidate's messages, and make a tenth of the schedules otherwise calm | 11 | 1 |
| Disturb only the election that the pause provokes | 74 | 4 |

The wrong guess was that more election faults give more coverage. They left the cluster without the
stable old leader that the schedule needs. Even now only 5 to 8 of 100,000 schedules detect the mutation,
so other bugs of that depth could be missed; the scripted schedule is the dependable test.

`no-linearizable-read` was detected in 1 of 60 schedules at first, and after unrelated changes its test
searched for 192 s. A fault that restarts a member while the leader is paused and its workers still
serve raised that to 42 of 1,000.

Two mutations first failed for the wrong reason: one by a liveness timeout, one by a false receipt.
The tests now match the violation's message.

## Not simulated

Bandwidth, TLS, the asyncio drivers, the operator API, malformed updates, revocation, `fedauc recover`
and damage on several replicas at once. The last two have scripted tests.

## Detection rates before sector faults and masking

| Mutation | Detected in | Violation |
|---|---|---|
| `no-fsync` | 1,000 of 1,000 | A commit without a durable majority |
| `acknowledge-before-fsync` | 873 of 1,000 | The same |
| `no-recovery-rule` | 165 of 1,000 | A leader lacks a committed entry; two leaders in a term |
| `no-crash-vectors` | 8 of 100,000 | The same |
| `no-deduplication` | 471 of 1,000 | An update applied twice, or past its age |
| `no-linearizable-read` | 29 of 1,000 | A restarted member receives an old version |
| `no-leadership-confirmation` | 32 of 1,000 | A read misses a commit |
| `no-member-quorum` | 503 of 1,000 | A version with too few members |
| `double-sum` | 1,000 of 1,000 | The aggregate differs from the payloads' sum |
| `wrong-pool-tag` | 485 of 1,000 | The pool differs from the scores that were sent |
