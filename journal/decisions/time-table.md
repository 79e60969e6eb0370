# Where the main job's time goes

## Questions for separate machines

On one machine, the members, the replicas and the simulated links share 32 cores. So it cannot answer these:

1. In each phase of `card_window`, when have half, 90% and all of the uploads arrived, and what do the machines do until then?
2. How long does the runbook's second day take: a warm start on a moved window, with a promoted model?
3. What breaks with 3,000 members, with five replicas, and with a replica that has a tenth of the bandwidth?

The smallest layout that answers them has three replicas, the operator and nine member machines. Two such deployments run at once, which costs the same machine time as one after the other.
