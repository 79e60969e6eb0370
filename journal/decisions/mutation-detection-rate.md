# Fewer schedules lose an entry under `truncate-at-damage`

The first search seed of that mutation went from 147 to 272, and then to 875. A developer who wrote neither change reviewed them.

**The test is as strict.** It still requires "lacks committed entry" from one of the seeds 0 to 1,999. The first seed only orders that search.

| Code, seeds 0 to 1,999 | Any violation | A lost entry |
|---|---|---|
| baf836b | 363 | 9 |
| 351e1d7 | 464 | 2 |
| d88d186 | 476 | 3 |
| d88d186 with `is_marked_synced` always false | 374 | 12 |

**Cause.** A slot now records that its entry was synced. The mutated replica therefore usually notices its own truncation and waits,
which the simulator reports as a liveness violation. The mutation became less harmful, and the simulator no weaker.

**Risk.** With 2 or 3 such seeds, a change of the schedules can leave none, and fail the test. The mutation should then also ignore that mark.
