# The history checker

**Problem.** The promises are about what clients see. A check inside the coordinator shares its bugs,
and a correct list of update IDs says nothing about what was summed.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Search or direct rules | A linearizability search; rules over the log | The log already gives the one order, so every rule is a linear pass. |
| Decoding | Import the record types; decode again | Own structs, enforced by an import contract. The cost is that a format change touches two files. |
| Where to record | At the socket; around `MemberSession` | Around the session, so the deterministic simulator and the real member share one recorder, and the history says whether a model was used or discarded. |
| Aggregate | Recompute with the recorded coefficients; derive the coefficients too | Both. With recorded coefficients alone, doubling one and renormalizing passes: the sum is consistent. They are now derived from declared rows, ceilings and missed rounds. Only a clipped member's multiplier is free, and only downward. |
| Commit without a majority | Trust the record's `created_at`; use clients' times | A version cannot exist before its last update was first sent. It is a violation if that send and the first report both fall inside an outage of its leader. An entry in flight at the outage's start is allowed. |
| Payload logging | Always; on request | 1,000 members wrote 17 MB per round with 900 participants, and 11 GB for 643 versions. So it is on only for fault scenarios. |

## Wrong guesses

- "No reply is older than the request named" is false for a correct system. A member can leave leader
  A for B and return to A on the same connection, while A's answer to its first request is in flight.
  The first rule kept a list of open requests, and was then too weak: after one reply it never tightened
  again. Recording `Leadership` messages fixed that, because each one ends the connection's
  subscription.
- "A refused update is never applied" is false for `superseded`. It also answers a replay of an update
  that was applied earlier. The rule for it is that a newer ID of the member is in the log.

## Cost

1,000 members, 150 rounds: 455,000 events (84 MB) and 979 log entries take 2.4 s and 66 MB on one
loaded core. Two thirds is Python's work per event; JSON decoding is 0.3 s. With payloads, 643 versions
(11 GB) took 74 CPU-seconds.

## Not checked

The optimizer step, the screening decisions and the metrics are not recomputed, as that would need the
learning code. Their oracles are in `tests/training/` and `tests/algorithms/`.
