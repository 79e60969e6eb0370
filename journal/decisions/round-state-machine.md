# Exactly-once updates with worker processes

**Problem.** One Python process needs 60-100 ms a round for transport alone at 1,000 members
(prototype figure), so member connections had to live in workers from the start. That puts a second
failure boundary between a member and the log: a retry can reach another worker while the first still
holds the update, and a worker can die with updates that the leader has counted.

## Who answers a retry

| Option | Why not |
|---|---|
| The leader tracks each retry and tells the worker what to answer | Needs deferred queues for updates that arrive while a round closes, for duplicates of pending updates, and for a second update of one member. Each queue needs its own rule for failover and worker death. Rejected on paper. |
| Workers answer from a copy of the committed per-member table | Chosen. |

The table holds each member's newest accepted update. An update with no answer in it is offered to the
open round, again in every round, and the leader takes the first one per member. Dropping a round is
then always safe, so an election, a dead worker and a cancellation share one path: apply the whole log,
rebuild the leader from it.

The cost is that only a member's newest accepted update can be answered `accepted` again. An older ID
gets `superseded`. A correct member never sends one, because it has one update in flight.

## Receipts that cannot be stranded

The first sketch allowed receipts while a round closed, and queued those updates for the next round.
That needs an exemption from `max_update_age` and an extra round at the end of a job. Instead, receipts
are proposed only for the open round, and the round does not close while payloads are being fetched
for them. Log order then puts every receipt into the very next version, and `ReplicatedState` refuses a
version that omits one.

Cancellation below the quorum is the one case in which an accepted update cannot be applied without
breaking the quorum promise. `JobAborted` lists those updates, so their outcome is on record.

## The held-out table is in the log

A separate blob store by digest would need its own replication, repair and scrubbing. Chunks in the log
get all three. They cost about 20 MB for each new table, less than one job's versions.

## Quorum weight of members that have not reported

Counting them as zero lets a first round commit without a member that holds most of the fraud. Counting
their ceilings makes the quorum unreachable when an operator enrolls generous ceilings. The quorum uses
the ceiling times the fill ratio of the members that did report, which is the true count for tight
ceilings and the average for uniform ones.

## A refused round

The design allowed retrying a round under a new attempt number if screening left a class empty. A retry
would need a second update under the same ID. Screening never excludes a whole class instead, and any
other error in a round fails the job with its reason.
