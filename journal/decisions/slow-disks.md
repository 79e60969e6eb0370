# Slow disks, blocked disks and handover

**Problem.** With one of three disks at 2 s per fsync, a leader failure cost 33-41 s and seven terms: a
vote took two syncs, and the candidate gave up before it arrived. A leader whose fsync blocked kept
sending heartbeats, but could not store a crash vector, so restarted followers never recovered.

## Failover with a slow disk

| Step | Seconds to the next entry or version |
|---|---|
| Before (virtual time, 5 seeds) | 33.4-41.1 |
| A batch syncs its files concurrently, metadata needs one sync, and a candidate keeps its votes (virtual) | 10.3-13.9 |
| A replica that is syncing its vote also refuses pre-votes. Before, a slow candidate granted one and was deposed as it won (real processes, 8 trials) | 7.6-10.3 |
| A small entry shares the sync of the next one, and a slow disk postpones its idle write of the commit index (real, 5 trials) | 7.6-8.8 |

What remains is four syncs of the slow disk: the one in progress, the vote, the term's first entry and
the version. We rejected votes that do not wait for the disk: after a power loss a term could have two
leaders. Reserving the next term on disk is safe, but makes every restart depose the leader.

One window of 16 MiB, released by the sync, would hold such a follower to 4-8 MB/s, so that it falls
behind without bound. The window in transit is now separate from the unsynced one.

## Handover

One signal, *impaired*, serves the host's reasons and the disk's. A merely slow leader does not hand
over, because followers commit without its disk. A blocked one hands over only to a peer that writes ten
times faster, so that a cluster whose disks are all slow holds no elections.

## A leader that commits nothing

The liveness check leaves a lasting fault on a minority. Our first rule let a follower of a stalled
leader campaign, but still refuse other pre-votes. It stalled in 2 of 400 schedules: with one-way link
faults, two followers heard the leader and refused each other. Stalled followers now grant pre-votes.
One more stall followed: a follower that the leader could not hear received no entries, and took the
leader for idle. Heartbeats now carry the leader's last index.

The whole-system workload found a leader that reached one follower and heard only the other's
pre-votes. It proposed nothing, so no follower saw a stall, and those pre-votes satisfied its quorum
check. Only responses count now.
