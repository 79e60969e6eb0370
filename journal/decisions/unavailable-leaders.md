# A leader whose workers fail, or that members cannot reach

**Problem.** Consensus sees only main processes. A leader kept leading, and nothing committed, when a worker could
not be replaced, when one spun, and when members reached only the other replicas.

## Workers

Two causes were removed instead of handled. Workers read `replica.toml` again, so an unknown key stopped each
replacement; they now get the running configuration. The fork server of `multiprocessing` listens on a file in the
temporary directory, and a request to a paused one blocks for ever; ours uses an inherited socket and is replaced.

A spinning worker cannot be told from a long step.

| Option | Verdict |
|---|---|
| Kill it after a fixed time | Not built. A job with a long step would never finish |
| Heartbeats from a thread | Not built. They continue while the worker spins |
| Hand over, let the worker run on, and raise the limit to twice any step that completes | Chosen. A job with long steps costs about one election per replica, once |

The limit is in CPU time, so a starved worker is not blamed, but detection slows with the load. A limit of 4 s gave
gaps of 5.2-9.0 s on a busy machine, too near the target of 10 s; 3 s gave 4.4-6.8 s.

The test passed until masking made followers' workers part of a round. The deposed leader then became the helper,
because its main process still answered pings, and the job stalled for 60 s. A pong now reports the workers' state.

## Members

| Option | Verdict |
|---|---|
| Members complain to followers | Not built. It adds a message, and a follower already knows who is connected to it |
| Hand over if a peer has a quorum and the leader has none | Not built. A third of the members, or one large one, could move the leader at will |
| Compare connection counts | Not built. Offline members would add to a hostile minority |
| Compare sets: over half of the roster is heard by one peer and not by this replica, for 2 s | Chosen. Two replicas can never both meet it against each other |

Its cost: if between a third and half of the members lose only the leader, the job waits for an operator.

**Healthy clusters.** 300 members and three replicas, confined to four cores of a machine with a load of 50, ran
for 120 s and 94 versions with no election and no new connection. Before the optimizer's step left the consensus
loop, a healthy job of 14 rounds had 18 elections.
