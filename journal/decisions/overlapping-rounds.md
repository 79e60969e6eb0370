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

