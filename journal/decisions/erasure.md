# Erasing held-out tables from a log that never changes

**Problem.** Banks must delete transactions after a fixed time, and every job left its table in each log and in the archive for good. Deleting a segment
failed `verify`. A job's record also held up to 512 reference rows.

**Decision.** A record names one log index. Every chunk up to it becomes a tombstone with the length and digest of its data
([docs/operators/erasure.md](../../docs/operators/erasure.md)). The probe rows moved into a chunk.

| Question | Chosen | Rejected |
|---|---|---|
| What the record names | One index. The state needs one integer, and abandoned uploads and all four releases' chunks are covered without a list | The chunks' indexes. The state would grow with each job, and a replay sees an erased chunk as empty, so replicas could not derive equal lists |
| Which jobs keep their tables | Queued and running ones | Also the newest and the promoted job, as first planned. No code reads an ended job's chunks, and a promoted model would keep its rows past any retention period |
| The erased entry | It keeps its header and length, with a hole | A shorter entry. A header is repaired from a peer, so all copies need equal offsets |
| A crash in the middle | The metadata stores the next tombstones first | Repair from a peer. All replicas erase within the same second, so one power failure can tear every copy |
| A replica's progress | In memory. Each start reads the first 64 bytes of each entry again | In the metadata. A restored segment would then keep its rows unnoticed |
| The archive's progress | An object, because each new leader would otherwise make one request per chunk | |
| Encrypting tables and deleting keys | | It would cover backups only if the keys were in none, and a restore of a running job needs them. It cannot cover earlier releases |
| A job's row hashes | They stay, and the manual says so | Erasing them. `require_identity` reads absent hashes as "no trained row", so a later comparison would be optimistic without a finding |

## Mistakes found while writing it

- Deciding by an entry's first bytes alone could erase a version that damage made look like a chunk, and its tombstone would spread as a repair. Each entry is verified before its erasure.
- The reverse: damage could hide a chunk while the archive's stored progress passed it. The leader verifies every entry before it moves that progress.
- A follower that catches up gets tombstones before the record that explains them, while its state still shows the job as running. It must not take that for an error.
- An emptied archive is refilled from a log that may not be erased yet, so a leader lowers the stored progress first.

## Evidence

The workload `erasure` runs the log's whole fault budget, with vanishing files and copied backups, and then searches every disk and the archive. Seeds 0 to 299 passed;
seeds 24 to 299 erased 13,682 entries. A power loss at every disk operation of an erasure, with 8 seeds each, damaged no entry of a single copy.

## Later change

One index was not enough: a later job adds probe rows and scores of an earlier table. The record now also
[lists those chunks](../bugs/coordinator/erasure-selected-entries-by-time.md). The leader computes the list, so replicas need not derive
equal ones. With such lists in the workload, 199 of seeds 0 to 199 passed. Seed 89 had completed its erasure, and missed the limit of
10 s for a commit with 571 uncommitted entries.
