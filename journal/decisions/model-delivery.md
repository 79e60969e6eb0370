# Delivering the promoted model

**Problem.** A leader sent its promoted model to every member that named another version number. A paused leader's
workers keep answering, so a member that reached only them went back to the earlier promotion, in 15 of 15 trials.
A failed write was not repeated. A version number that a restored backup had reused, or a zeroed sector, looked current.

| Order promotions by | Result |
|---|---|
| Version | A rollback promotes an older one |
| The leader's term | Two workers of one leader can be at different promotions |
| Log index, stored beside the file | After a restored backup the index is too high, and the member ignores the cluster for good |
| A linearizable read for every subscription | Correct, but each failover would add a read per member |
| **Log index in memory, and a linearizable read after a restart** | Chosen. That read already exists for the first training model |

The last needs the promotion to precede the first model on a connection. Otherwise a member could get the model,
lose the connection, and subscribe to a deposed leader with neither an index nor a read. For the same reason, a leader
whose promoted entry awaits a repair sends the index alone, and a member takes a promotion from any replica.

A digest of the encoded model replaces the version number in `Subscribe`. The leader encodes the model once, and not
once per member. The member keeps it in memory and compares the file every 10 s, so a repair needs no cluster. Writes
moved to a thread and are now synced: after a power loss, an unsynced rename could have brought the earlier file back.

A running member refuses the lower indexes of a restored backup, as it refuses its versions, so the restore procedure
still ends with a restart of the members. If the backup has no promotion, the file stays.

## Checking it

The checker derives the promotions from the log with its own rules. Six mutations cover its five rules.

| Mutation | First seed that detects it, with random faults alone | With members returning to a paused leader |
|---|---|---|
| The member ignores the log index | 149 | 1 |
| The worker does not wait for the read | 5 | 41 |
| No repair; a retry is applied again; a job overrides the operator; no comparison | 0-4 | 0-11 |

The 5 was luck: with a first, narrower version of the new fault, 75 s of seeds missed that mutation. A schedule now
draws its rate of promotions, and each member returns twice.
