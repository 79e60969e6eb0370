# Release 0.5.0 on three sites of separate machines

## Questions

Every timing of this release came from one machine, where the members, the replicas and the simulated links share 32 cores.
Such a run cannot answer these:

1. When does each job reach its target if a replica has only 8 cores and a real queue before its link of 1 Gbit/s, and every member has its own process?
2. Do 10,000 members cause an election without worker hosts? One machine cannot compute their updates fast enough to load the replicas.
3. Does the history stay correct through power loss, which drops unsynced writes as SIGKILL does not, through partitions, and through the replacement of a destroyed machine?

The smallest layout that answers them has three replicas, an operator's machine, and enough member machines that their CPU time is a small part of a round.
A boosting round of card_window takes 5 CPU seconds over all members, which is 50 ms on twelve machines of 8 cores.

A second run repeats the timings on the release's code, with more seeds. It runs three such deployments at once, which takes the same machine time as one after another.
