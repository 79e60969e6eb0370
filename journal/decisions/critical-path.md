# The critical path of a round across sites

## Problem

On three sites, collection was at its link's roofline, but the retrain took 12.5 s to its target instead of 10 s. With
10,000 members, 0.7 s of a 1.4 s round lay outside the collection, although the round trips explain only 0.15 s.

I timed each message and computation at the three replicas, two worker hosts and one member machine. The machines are
virtual, and one host sometimes ran ten times slower than its neighbours. So the figures below are medians over the
rounds of single 12-round jobs, and differences under 10% prove little.

## Roofline

Milliseconds, before the changes. Sites are 55, 55 and 80 ms apart, and links have 1 Gbit/s.

| Part of a round | Bound at 1,000 members | Measured | With four hosts | 10,000 members, eight hosts |
|---|---|---|---|---|
| Leader to member to helper to leader | 85-108 | | | |
| The uploads' bytes | 270; 68 with four hosts | | | |
| **Collection**, in which near members overlap the far ones' trips | 330; 140 | 400 | 300 | 760 |
| Plan and screening request | | 6 | 6 | 35 |
| Leader to screener to helper to leader | 95 | | | |
| The screener's computation | | 6 | 8 | 72 |
| The helper's workers and hosts sum their shares | | 17 | 30 | 91 |
| **Screening and opening** | 95 | 135 | 157 | 420-470 |
| Step | 37 of CPU time | 51 | 61 | 74 |
| Evaluation, beside the snapshot | | 28 | 30 | 47 |
| Commit | 55 | 85 | 87 | 144 |

| Part of a job's start, 1,000 members, leader in another site than the operator | Ends at, s |
|---|---|
| Enrollment, then reading and fitting the held-out table | 1.27 |
| Upload and replication of the table | 2.89 |
| Initial snapshot, from the commit of the reference rows at 2.57 | 2.87 |
| A linearizable read, and the commit of `JobStarted` | 3.08 |
| Selection of the helper; members verify its key | 3.37 |
| First preparation | 3.51 |
| First collection, with 87% of one machine's uploads on the leader's route | 4.10 |
| First commit | 4.53 |

With the links' rate estimates preset to 880 Mbit/s, the first commit came 0.3 and 2.1 s earlier in two pairs of runs.
[flow-control.md](flow-control.md) has what followed from that.

## Changes

| Change | Its own gain | Cost |
|---|---|---|
| The first epoch starts when the job is announced | 30 of one machine's 52 members use the helper's route in round 1, as in later rounds; it was 7. Their 0.1 s of key verification leaves the path. The first commit's variation hid the gain | An abandoned submission leaves a key at the helper until the next job |
| Score histograms are summed and opened while the screener works | Screening and opening: 135 to 123 ms; 157 to 134 with four hosts; 421 and 472 to 333, 343 and 384 with 10,000 members | One more message each way per worker. With a slow host, four hosts gained nothing |
| The plan is compressed by byte plane | 560 to 66 KB with 10,000 members, in each of ten copies | 0.5 ms per decoding |
| Workers get a round's accepted updates before its commit | The leader's time to publish a version of 10,000 members: 14 ms to 1-4 ms | The same work, earlier |
| An epoch registers its members in one call, and hosts share one `LoadJob` | The leader's work at the start of such a job: 330 to 114 ms | None |
| A waiting `GetProgress` reads the job's new entries | The last answer no longer reads every version. The last of 14 rounds had appeared 0.6 s longer than the others | 10,000 members: that reading now runs during collections |
| A helper's worker flushes at once when it has the previous round's upload count | At most 12 ms; not measured alone | None |
| The initial snapshot starts when the reference rows arrive, not when they commit | It starts 0.2-0.5 s earlier | None |

## Wrong guesses

- I took the summing phase for arithmetic. It was bytes: a partial sum has a histogram of 1,026 bytes per score group,
  about 1.8 MB with 10,000 members against 128 KB of gradients, and each host sends its own.
- I expected the early list of accepted updates to bring the models 50 ms forward. The first tenth of the answers
  arrived after 0.19-0.21 s both before and afterwards, because the next round's preparation ends as late.
- The first screening and the first preparation took 110 and 290 ms. Part of that was my deployment, which had no
  bytecode cache.
- A few members missed whole jobs, and I blamed flow control. They had reached the previous run's replica, which my
  script had not stopped yet, and rightly refused older versions.

## Not chosen

| Option | Gain | Why not |
|---|---|---|
| Members compute on a version before it commits | Evaluation and commit, 0.11 s of every round, by arithmetic | After a failover, a member would go back to an older model than one that it has seen |
| Send that version encrypted, and its key after the commit | None expected: the download already overlaps the uploads | |
| Give the leader's route more than half of the uploads | At most 10 ms: its last upload precedes the helper's last products by only 15-25 ms | It needs a controller |
| Close a round at 97% of the members and weight | The last 3% take 20 ms, 40 ms with four hosts, and 100-150 ms with 10,000 members | One run with 10,000 members was no faster (1.53 s a round against 1.50), and the same distant members would always be late |
| Keep freed memory in the heap (`mallopt`) | None on the same machine: a step of 47 ms against 46 | |
| Load the held-out shards before `JobStarted` | About 0.07 s, and 1 s with 400 columns, by the trace | Not built |

## Result

These figures include the release's other work: fewer rounds, cheaper members and a faster start of the links.
[results.md](earlier-results.md#the-reference-deployment) has every run. Cells are the median seconds to target and of the job.

| Case | Before | After | Goal |
|---|---|---|---|
| 1,000 members | 12.5; 29.7 | 10.8; 21.3 | 10; 20 |
| With four hosts | 11.3; 24.4 | 8.8; 16.1 | 7; 15 |
| 10,000 members, eight hosts | 16; 62 | 13.0; 45 | 15; 35 |
| Collection from one host to eight | 3.9 times | 4.1 times | 6 |

Most of the gain is the round count. A round is only a little shorter: 0.66 s instead of 0.7, 0.56 instead of 0.6, and
1.22 instead of 1.25, on other machines than before.

- **1,000 members.** The target takes a first commit of 3.5 s and 10 or 11 further rounds. In a collection, both
  incoming links carry 36 MB, at nearly their full rate for 0.3 of its 0.36 s. Trips between replicas take another 0.15 s.
- **Four hosts.** The same count of rounds follows a first commit of 2.7 s. Advance credit for every member saved
  0.04 s per round in one run, but permits a burst of four times the present size, so it was not kept.
- **Eight hosts.** [worker-hosts.md](worker-hosts.md) blamed the member machines' cores. That was wrong: twice the
  machines collect in 0.64-0.77 s, against 0.67-0.73 s. Six times would need 0.47 s. In the traces, the first tenth of
  the answers takes 0.2 s, the next eight tenths 0.35 s, where the links need 0.27 s, and the last tenth 0.15-0.2 s.
  Only the middle part shrinks with more hosts.
- **One of three helper kills added 4.3 s.** The failure was detected after 0.35 s. The leader's machine ran its
  steps four times slower than usual, as it had before the fault, and the repeated collection took 1.8 s. The job's median
  round, from which the added time is computed, was that of the next, faster leader.
