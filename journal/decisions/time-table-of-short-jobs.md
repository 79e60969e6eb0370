# Where the time goes with wide rounds and kept rules

## Questions for separate machines

On one machine, the members, the replicas and the operator share the cores and have no real links. So it cannot answer these:

1. Which steps of a job's start are on its critical path on three sites, and which only overlap others?
2. How long do a cold job and the next day's job take before and after this release's rounds, and which phase is then the largest?

The smallest layout is that of [time-table.md](time-table.md): three replicas, the operator and nine member machines.
