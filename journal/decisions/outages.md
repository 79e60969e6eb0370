# Outages that explain themselves

## Full disks

**Problem.** Equal disks fill together. No replica then started, `export` failed, and `status` said only "unreachable".

| Option | Outcome |
|---|---|
| Refuse jobs if any replica is short of space | Rejected. One full disk is a tolerated fault, and would have stopped the daily job |
| **Refuse them if no connected majority has its reserve** | Chosen. The leader also ends unfinished jobs at half of the reserve, because five running jobs can write more than any fixed reserve |
| Count a disconnected replica as full at once | The first version. An independent model tester restarted one follower beside another's full disk, and every job failed. An absence now counts after a minute |
| Predict a job's size | Rejected. It depends on early stopping, and other programs use the disk too |
| A read-only mode for a full disk | Rejected. A linearizable read needs an election, which needs a write. A ballast of 8 MiB, as in CockroachDB, allows that write without a second mode |
| `export --replica` and `--archive` | Added, because neither helps without a majority. Both replay the log with the replicas' own state machine |

## Child processes

**Problem.** A fork server or worker that could not start was restarted every 0.1 s for ever. The status said "has not started". The fork server ignored `SIGCHLD`, so no signal was known.

One datagram socket now carries the cause: a process's own exception, or the wait status that its parent reaps. The first version let a worker send its own process ID, and so
could not name one that aborted right after the fork. The server now sends it. Capturing standard error was rejected, because it carries the workers' logs.

## Former known issues

Names omit `test_`.

| Expected failure | Fix, and the test's new file |
|---|---|
| `revoked_second_key_stays_refused_with_an_outdated_roster` | The authority guessed from its roster whether it knew every revoked key. No roster can show that, so a revoked name's request now always needs `--new-key`. `deployment/key_selection` has it as `revoked_later_key_...`, for six histories. `current_roster_needs_no_declaration_after_a_revocation` tested the guess, and is removed |
| `declining_member_causes_one_handover_to_the_replica_with_the_quorum`, `elections_end_with_declining_and_silent_members` | Only the leader knew the declines, so health depended on the role. The replicas now flood the leader's current list. An earlier attempt had used the committed one, which is out of date. `coordinator/handover_declines`; all 40 seeds passed once in 30 s, and the suite runs 12 |
| `blocked_leader_is_replaced_if_all_followers_are_impaired` | After 20 s without a commit, an impaired follower campaigns whatever its successors. 45 s was tried first, and failed the property that elections end within 25 s. A leader with syncs of 12 s still stays. `replication/stalled_leader` |
| `elections_end_if_the_successors_only_link_flaps` | From a replica's third handover in two minutes, each doubles the wait for its next, up to 80 s. `replication/handover_partitions` |
| `handshake_that_is_lost_after_its_first_byte_ends_within_10_seconds` | The watchdog measures the silence since the last byte, and not since the request. A probe that the server answers within 1 s still has to precede each retry. `transport/lost_handshakes`. The reconnection storms were not measured again |
| `repeated_round_with_a_silent_member_commits_between_epochs` (2), `waiting_round_waits_for_a_member_that_first_finishes_the_previous_epochs_update` | A member's wait belonged to the epoch. It now belongs to the round: an update with an earlier key restarts the timeout, and a member that alone kept the round open has two timeouts in all epochs of one leader. `rounds/reopened_rounds` |
| `replicated_state_does_not_grow_with_the_job_count` | See below. `rounds/spilled_list` measures the state's objects, and no longer its encoding, which must hold every job |

`first_round_outage` and both cases of `slow_reconnection` gave the round's timer the same events as a passing test that requires the opposite decision.
The timer later got the link's state, which decides [the first](../bugs/rounds/outage-doubles-in-a-new-epoch.md) and [one of the others](../bugs/rounds/reconnection-ends-waiting-rounds.md).

## The history of jobs

The state kept each job and each audit event as objects.

| Option | Outcome |
|---|---|
| Pages of ended jobs as log records | Rejected without a trial. Each submission looks for its request ID, and would read a segment's index for each page |
| SQLite beside the checkpoint | Rejected without a trial. A restored or damaged copy would need its own checks against the log |
| **A list whose older items are in files without names** | Chosen. No start reads them, and callers still see a sequence. The checkpoint holds all items, as before |

`ListJobs`, the dashboard and a submission still decode the whole list, so their time and their temporary memory grow with it.

## The year

`benchmarks/faults/year` shifts `time.time` in every process. OpenSSL keeps the real clock, so its check of the validity period is off there, and only fedauc's own checks apply.
A job every 14 days took 147 CPU seconds, and a daily one 1,583.

In the daily run, the largest replica had at most 182 MB until day 190, at least 190 MB in the last 45 days, and 195 MB at the end. That is not quite flat. `tracemalloc` over 70 further jobs
found 1.5 kB per job in each main process, mostly the log's cached headers, which have a bound. The remaining growth was not traced. The workers and native memory were not examined.

A thread in each process then logged its resident memory, glibc's live bytes and Python's objects through the year. The summaries of jobs, my first
suspect, were not the cause. There were three:

| Cause | Change |
|---|---|
| Old reference cycles: closed connections, a previous generation's whole replica, and a class that each `trim_heap` created. Python starts a full collection only after millions of new objects | Every service collects once an hour |
| The cache of eight segments' headers filled only around day 320, after the day from which the test compares | None in the product. The benchmark reduces it to two, like the other caches |
| `malloc_trim` does not release the end of a thread's own arena, so the leader grew as each of its 20 threads reached a new peak | A replica has one arena |

| Largest replica with its worker, MB; one run each | Peak until day 190 | Day 380 | Lowest value in each 45 days, from day 111 |
|---|---|---|---|
| Before, with that thread | 182 | 191 | |
| Collections and the smaller cache, with that thread | 181 | 185 | 171, 174, 173, 177, 180, 182 |
| One arena too, without that thread | 167 | 172 | 163, 164, 164, 166, 167, 170 |

Followers and members are now flat. The leader still gains about 25 kB a day in this benchmark, which was not traced. The likely cause is fragmentation
by the requests that decode all jobs. With default caches and without such requests, a leader had 119.8, 118.6, 118.5 and 119.1 MB after each 40 jobs,
and 600 connections added no live bytes. [A later trace](../bugs/coordinator/leader-grows-with-its-history.md) found no leak. The single arena's effect on a round's time was not measured.

On three real disks of 100 MiB (tmpfs), an endless job failed with 16 MB free on each. After another program had taken every byte, all three replicas started, elected a leader, exported a version and erased.
