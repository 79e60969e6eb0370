# Failures before 0.4.0 whose cause was not traced

**Found by** model developers, on unreleased commits. None has a test of its own, and later fixes may cover them.

| Where | Symptom |
|---|---|
| A submission of 16.7 million rows, on overloaded cores | The client's event loop stalled, so a status poll took 20 s despite its timeout of 2 s. The submission succeeded |

## Repeated before 0.6.0

| Symptom | Result |
|---|---|
| The simulator's privacy check failed for `boosting`, seed 4 | Not reproduced: seeds 0 to 59 have no violation |
| A round has 40% more bytes than in 0.4.0 | Traced, with 40 members of `mixed`. [Uniform masks](../../decisions/uniform-masks.md) raised an upload from 70.8 to 111.0 kB, measured at 9b33d4db and its parent. Jobs of 4 and 8 rounds show that a round's download is unchanged at about 60 kB, and that a job's start has 135 kB more. That part was not traced |
| A new leader was deposed while 1,000 updates arrived | Not reproduced: two simulated jobs of 1,000 members at 1 Gbit/s had one election each. The simulator has no CPU time |
| A collection was slow after the helper's kill | Reproduced in two such jobs: 1.0 s against 0.5 s, for the repeated round only. My guess, the new helper's unmeasured link, was wrong, because copying the old helper's estimate changed nothing. The cause is not traced |
| The client's event loop stalled for 20 s | Not repeated |
| [A commit took 10.7 s after a deleted log](../replication/slow-commit-after-deleted-log.md) | Not reproduced |
